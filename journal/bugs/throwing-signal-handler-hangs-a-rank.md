# A signal handler that threw hung its rank

**How it showed.** [endings.md](../decisions/endings.md) recorded it. A local rank's handler threw out of a barrier, and the rank never went on.

**Cause.** The exception passes through `pthread_cond_wait`, which still counts the thread as waiting. The next notification waits for it for ever.

**Fix.** First by [the inbox's semaphore](signal-handler-silences-node.md). A local rank now catches the exception and is evicted, since its call
is open. A leader that is driving its node dies with `std::terminate`. The others go on in both cases.

A thread that waited while another of the rank's was taking notices still did so on the session's condition variable, and hung as before.
It now waits on a semaphore of its own, which is struck off the list as the exception passes (`client/wait_list.hpp`). C++ leaves throwing from a handler undefined, so
one that finds the thread anywhere but asleep may still end the process.

**Test.** `jobs.WorstSignal.may_throw_out_of_a_call` and `may_throw_out_of_a_call_while_another_thread_waits_too`, whose local ranks hung without the fixes.
An independent check read the second fix and ran both. The second test's limit of 8 s was raised for a while, for fear of a crowded host. It is 8 s again: both its jobs together took at most 2.1 s in 20 runs at a load of 150.

**Cost.** None.
