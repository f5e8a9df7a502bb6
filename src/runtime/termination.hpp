// SIGTERM, as at a batch system's time limit, or SIGINT would end a rank with its flight recording
// unsaved. A handler therefore holds the signal back until the node has saved it, or for 300 ms.
#pragma once

#include "base/working_set.hpp"
#include "config/settings.hpp"

namespace gridcast::runtime {

// Does nothing unless the state folder outlasts the job, nor for a signal that the program handles
// or ignores.
void save_recording_on_termination(const config::Settings& settings);

// The signal that is being held back, or 0. The node looks whenever it wakes, which it does at
// least once a heartbeat.
int terminating_signal();
void let_termination_proceed();
void list_termination_flags(base::WorkingSet& set);

}  // namespace gridcast::runtime
