# A signal handler that threw hung its rank

**How it showed.** [endings.md](endings.md) recorded it. A local rank's handler threw out of a barrier, and the rank never went on.

**Cause.** The exception passes through `pthread_cond_wait`, which still counts the thread as waiting. The next notification waits for it for ever.

**Fix.** In part, by [the inbox's semaphore](bug-signal-handler-silences-node.md). A local rank now catches the exception and is evicted, since its call
is open. A leader that is driving its node dies with `std::terminate`. The others go on in both cases.

**Still open.** A thread that waits while another of the rank's is taking notices does so on the session's condition variable, and hangs as before.
Another way to wait there was not tried. C++ leaves throwing from a handler undefined.

**Test.** `jobs.WorstSignal.may_throw_out_of_a_call`, whose local rank hung with the earlier library.
`may_throw_out_of_a_call_while_another_thread_waits_too` is expected to fail.

**Cost.** None.
