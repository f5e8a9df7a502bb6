# A paused program below a threaded wrapper missed its SIGTERM

**Found by** reading, when [the launcher stopped sending SIGCONT to all](continuing-a-rank-hangs-its-tracer.md).

**How it showed.** A Python wrapper started its program from a second thread. The program was paused, and the job was stopped. It was killed after the grace period, without its handler having run.

**Cause.** `has_stopped_descendant()` read only the children of each process's first thread.

**Fix.** It reads those of every thread in `/proc/PID/task`.

**Test.** `jobs.BelowAThreadedWrapper.a_paused_program_is_woken_to_hear_its_sigterm`.
