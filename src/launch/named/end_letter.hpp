// How a machine that was away at a named run's end, or at a pause, hears of it. By itself it cannot
// tell that from a power cut of all the others, and they have exited. So each leaves a small
// *messenger* behind.
//
// The one message is the sender's DiskReport, on a call to the port on which that machine waits.
// A messenger only calls, so it keeps no later command from its port.
#pragma once

#include "launch/host/named_run.hpp"

namespace gridcast::launch {

// Returns once all have had it, or the sender's folder has changed, or after a day. It calls
// nobody while that folder is away.
void deliver(EndLetter letter);
// Has `gridcast messenger` do that, in a session of its own. That command calls the second.
void send_messenger_with(const EndLetter& letter);
void deliver_letter_in_standard_input();

}  // namespace gridcast::launch
