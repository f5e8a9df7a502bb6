# A rank that died inside `join()` held the others for all of `start-timeout`

**How it showed.** An independent tester killed a rank while it waited in `join()`. The others waited for 120 s, where a death just before `join()` ends the job in 2 s.

**Cause.** The launcher passed over any rank whose note said that it had called `join()`.

**Fix.** Such a rank counts too, if the job has had no map 10 s later. It waits longer than for the others, since that rank may have voted before it died.

**Test.** `jobs.Starting.a_rank_that_dies_inside_join_ends_the_job`, which hangs without the fix.

**Cost.** A job is ended if its first map takes over 10 s to reach any rank after one that voted for it has died.

**Checked.** An independent tester saw such a job end after 10 to 11 s, on one machine and on three. If the command was run again 3 s after the death, the job began and ended well.
