# A launcher that was killed as it waited could not come back

**How it showed.** An independent tester started the first and last of four machines, and killed the last one's launcher. Six seconds later the other two came, and the run began. The last machine's next launcher was refused for good.

**Cause.** The dead launcher still counted as having come. Since [an earlier fix](next-job-let-in-before-the-first-map.md), its successor is let in only if it was seen to go, and the launchers that call it had not come in time to see that.

**Fix.** No run begins while a launcher has been silent for 3 s. Its successor is then one of those that begin the run. The tasks of `mpirun` and `srun` have no successors, and are left as they were.

**Test.** `jobs.CommandsThatStartedNothing.so_is_one_that_was_killed`.

**Cost.** The others now wait for a launcher that is frozen or cut off before the start, within `--patience`, where they started their ranks without it.

**Still open.** The first machine begins the run, and counts the silence from when it last heard news of that launcher, even second-hand. So it still begins if the last machine comes within 3 s of that.
`one_that_is_killed_just_before_the_last_come_may_come_back` is expected to fail. Waiting for a new beat from every machine, once all have come, should close this. It would delay every start, and is not written.
The earlier fix stays, since its bug was a wrong sum.

**Closed.** A process now [founds a run or names one](../decisions/runs-never-mix.md), which replaces the rules above.
