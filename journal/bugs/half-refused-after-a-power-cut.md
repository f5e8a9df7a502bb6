# A machine with exactly half of the nodes cannot come back after a power cut

**How it showed.** An independent tester froze the second of two machines for 12 s, killed its processes, and ran the command there again. It was refused, and the job was ended,
though the other half had the lowest node and [could have gone on](half-the-nodes-restart.md).

**Cause.** At exactly half, a launcher is let in only if its machine's last one was seen to go: it said so, or its end was noticed within 5 s of its last beat. A machine that loses power only falls silent.
The same keeps out a spare machine. If the newcomer is in the old kernel, the job is ended. After a reboot, it [waits for `isolation-timeout`](spare-machine-ends-a-cut-job.md).
Ranks that no launcher of Gridcast's starts are not affected.

**What was tried.** The condition was taken out, since the votes no longer need it. The machine then came back, but runs were no longer kept apart. The first machine was frozen, the job was stopped on the second, and
the next job was started there with another input. The first thawed, took that launcher for one that comes back, and the stopped job went on: it summed the old input of 1 and the new one of 100 to 101, as a success.
To the first machine the two cases look alike: a launcher falls silent, and a new one calls with the same command. A job that stops is better than two that are mixed, so the condition stays.

**What was not tried.** This is not shown to have no fix. A launcher could keep a file that outlives a reboot, and remove it before it obeys a stop. A newcomer that finds the file would know that the run was not stopped there.
That needs a disk that can be trusted to be neither old nor copied, which nothing else in Gridcast does, and would not help a spare. Or the user could say which is meant, with a new option.

**Test.** `jobs.HalfUnderALauncher.lose_power_with_their_machine_which_then_comes_back` is expected to fail.
`are_not_replaced_by_the_next_jobs_after_a_stop_that_the_rest_missed` passes, and gave that sum without the condition.

**Closed.** A process now [founds a run or names one](../decisions/runs-never-mix.md), which replaces the rules above.
