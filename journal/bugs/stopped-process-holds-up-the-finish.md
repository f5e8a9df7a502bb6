# A stopped process that was replaced holds up the finish

**Found by** an independent check of the operator's tools.

**How it showed.** A rank got SIGSTOP, a spare took over, and all ranks finished. A `gridcast run` had not ended 90 s later, with `rank-timeout` at 5 s. In a named run the other machines ran the end again in a new attempt, and the first kept waiting. Without spares, the run stood still for 70 s. After SIGKILL it ends well.

**Cause.** A launcher publishes its successes only once all its processes have ended. Nothing ends one that the map has left out, unless it runs.

**Fix.** In a job that is finishing, a launcher also publishes its successes once only stopped nodes are left to it. When each rank has finished, or was missed by one that has, it wakes them, and they end as after any long pause.
Waking them as soon as any rank finishes was rejected: one may leave alone, days before somebody suspends the rest.

**Not changed.** In mid-course, a job with checkpoints and no spare waits for a stopped rank.

**Test.** `jobs.TheFinishOfANamedRun.does_not_wait_for_a_stopped_process_that_was_replaced` and `jobs.AStoppedProcess.that_was_replaced_does_not_hold_up_a_job_with_no_name`.
