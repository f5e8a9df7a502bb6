// Standard error for threads that must not wait for its reader, who may be a pager, a terminal
// under Ctrl-S or a launcher that is paused. A thread of their own writes their lines, in order.
#pragma once

#include <string_view>

#include "base/time.hpp"

namespace gridcast::os {

// Once is enough for a process. Throws std::system_error if there is no thread to be had.
void start_error_output();

// Waits at most `patience` for the line to be written, and not at all behind one that is held up.
// Megabytes may wait. Lines beyond that are dropped, and a last one says how many.
void queue_error_output(std::string_view line, Duration patience);

// Returns once all that was queued is written, however long the reader takes, as a write would.
// It takes no lock, so a signal handler's exit() may come here.
void flush_error_output();
// The same, but returns false if that takes longer than `patience`.
bool flush_error_output_within(Duration patience);

}  // namespace gridcast::os
