// SIGUSR1 and SIGUSR2, with which a scheduler warns a job. They belong to the process: a command
// makes one launcher after another, and a warning that comes between two must not be lost.
#pragma once

#include <vector>

namespace gridcast::launch {

// From now until the process ends, neither signal ends it. It may be called again.
void catch_warnings();
std::vector<int> warnings_since_last_call();

}  // namespace gridcast::launch
