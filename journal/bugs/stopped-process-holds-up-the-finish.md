# A stopped process that was replaced holds up the finish

**Found by** an independent check of the operator's tools.

**How it showed.** A rank got SIGSTOP, a spare took over, and all ranks finished. A `gridcast run` had not ended 90 s later, with `rank-timeout` at 5 s. In a named run the other machines ran the end again in a new attempt, and the first kept waiting. Without spares, the run stood still for 70 s. After SIGKILL it ends well.

**Cause**, as read. A launcher publishes its successes only once all its processes have ended. Nothing ends one that the map has left out, unless it runs.

**Fix.** None yet. Such a process could be woken once the job is finishing, and killed after the grace period.

**Test.** `jobs.TheFinishOfANamedRun.does_not_wait_for_a_stopped_process_that_was_replaced`, which is expected to fail.
