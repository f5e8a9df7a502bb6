# A wrapper's exit with 0 hid a death inside the first `join()`

**How it showed.** An independent tester [read it in the code](unjoined-restart-turns-restarts-off.md). A rank was then killed inside the job's first `join()`, under a wrapper that exits with 0. Running the command again restarted nothing.

**Cause.** Until some rank had got in, any exit with 0 counted as a finish, which turns off all restarts. That is right only for programs that never join.

**Fix.** A rank that has called `join()`, and has neither left nor been refused, has not finished. It is restarted, or fails the job under `--fail-fast`, once the others go on without it.
If no map comes, the job is [ended as before](death-inside-join-holds-the-job.md), unless the command is run again.

**Test.** `jobs.Starting.such_a_death_is_no_finish_though_a_wrapper_exits_with_0` fails without the fix. Its rank dies before the vote. A death just after it was brought about by hand, with `strike` at `admitted` and the other ranks' notes withheld.
The job went on without that rank before the fix, and now restarts it.

**Cost.** None.
