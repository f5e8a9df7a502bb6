# A kill before the first map counts as the program's failure

An independent check of the operator's tools found it. One rank got SIGKILL before it had joined. With `--attempts 1`, the run was given up.

**Cause.** At the time, the restarted rank ends the attempt with an order, and `conclude_attempt()` takes any such order for a failure.

**Fix.** That order is now a `mishap`, [as for a dead attempt](machines-join-a-dead-attempt.md). With `--restarts 0` the launcher gives the order, with the kill's code, and that is excused too.
A program that is always killed as it starts, as for lack of memory, must still be given up. So only three such attempts in a row are excused.

**Tests.** `jobs.OperatingANamedRun.a_kill_before_*`.
