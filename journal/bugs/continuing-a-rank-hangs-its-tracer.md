# The launcher's SIGCONT hung a rank that was checking for leaks

**How it showed.** `jobs.ARankThatIsStillSaving.is_awaited_by_a_restart_after_sigusr1` never ended in one run under AddressSanitizer, at a load of 200.
With 24 copies at once on six busy cores, most hung. Each had a rank that was stopped by a tracer or spinning, and whose own child waited in `waitpid()`.

**Cause.** At exit, LeakSanitizer stops a process's threads with `PTRACE_ATTACH`, which sends each a SIGSTOP. A SIGCONT takes back any SIGSTOP that has not been delivered, and the tracer
then waits for ever. The launcher sent SIGCONT, in case they were paused, to ranks that were about to exit: ten times a second to one that a restart awaited, and once to all when a job
was ended or stopped at a checkpoint. A user's sanitized program would hang alike.

**Wrong guess.** That the restarted ranks of the last node waited to join. They had never been started.

**Fix.** The launcher asks `waitid()` whether the process is stopped, and only then sends SIGCONT. It asks again at each tick while the job ends, since a stop may be on its way.
At first it looked only at the process that it had started. An independent check showed that a program which was stopped alone, below a wrapper, then missed its SIGTERM.
So it also follows `/proc/PID/task/*/children`, [for every thread](stopped-program-below-a-thread-misses-its-signal.md).

**Tests.** `jobs.OnlyAStoppedRankIsContinued.*`, whose ranks say when they get SIGCONT. Each failed before its fix.
