// The command's output on its way to a reader who may be slow, or not read at all.
//
// The launcher has one thread, which must go on hearing signals, orders and other machines. So each
// file is written by a thread of its own, from a queue. Descriptors that lead to the same file
// share the queue, and so keep their order.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace gridcast::launch {

// From now on, what is printed to `stdout` and `stderr` is queued. The process must then call
// finish_output() before it exits.
void spool_standard_streams();

// Never blocks. `descriptor` must stay open until the process exits. `name` is for the user.
void spool(int descriptor, const std::string& name, std::string_view text);

// A queue takes everything, so whoever can wait should ask first.
bool spool_has_room(int descriptor);

// Tells the user, once for each name, and makes finish_output() fail.
void note_lost_output(const std::string& name, int error);

// The user has asked for the end, so finish_output() is not to wait for a reader who reads nothing.
void give_up_on_stalled_readers();

// finish_output() asks this while it waits, and gives up on stalled readers once it says yes. It is
// destroyed then, or when all is written, or when another takes its place.
void listen_for_stop_while_finishing(std::function<bool()> is_stopped);

// Waits until all is written, queued or not. Returns false if anything was lost.
bool finish_output();

}  // namespace gridcast::launch
