# A rank with a protected buffer died with no message

It showed again when a loosened test was put back.

**How it showed.** A rank that did not lead its node passed an unreadable input or a read-only output, and died of SIGSEGV. The others heard of a death, and no result was wrong. Up to `f6eb53f5` it was killed with a message that said which.

**Cause.** The rank used to probe each call's buffers for its leader, which moved their bytes. It now copies them itself, and the probe went.

**Fix.** Such a rank notes which buffers it is copying, and a handler for SIGSEGV names the one that holds the faulting address. The process then dies of that signal, at the same instruction.

**Rejected.** The probe costs two system calls a collective and a walk over all pages, on the critical path. A handler that passes the signal on to the program's own would accuse programs whose handler opens the page and goes on, which the probe used to kill.
So there is a handler only where the program has none. Programs of gfortran and Open MPI have one, which prints a backtrace instead. The copy that a request or an in-place call makes first has no message, and never had.

**Tests.** `jobs.LocalRankMemory.is_not_read_where_the_program_may_not` and `is_not_written_...` demand the message, and fail on `05d548f0`. `that_is_protected_is_left_to_the_programs_own_handler` has the other case.
