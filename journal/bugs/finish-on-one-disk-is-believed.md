# A finish on one disk of three is believed

**Found by** an independent check of the operator's tools.

**How it showed.** Two machines of three were lost just before the last rank exited. The third gave 69, since too few disks had recorded the finish. Its next `resume` gave 0 by itself. When the two came back, they began an attempt, although 0 promises that nothing starts again. If all three come back together, none begins.

**Cause.** `RunEnding` writes a finish before it knows of a majority, and believes any that it finds on a disk.

**Fix.** An empty file `provisional-STAMP` is synced before the finish, and removed once its launcher knows of a majority. A launcher that finds only marked finishes records the finish again, under the newest claim,
and a standby leaves that to launchers. The mark is on the doubtful case, so that runs which an earlier release finished still give 0 on one machine. `--lost-disks` believes a marked one.

**Cost.** Three more syncs at a run's end. A machine that loses power between the majority and the removal waits for another, though the run has finished.

**Test.** `jobs.TheFinishOfANamedRun.gives_0_only_once_most_disks_have_it`. Its sleep of 8 s is now a wait for `gridcast status` to say that only that machine has yet to finish.
`jobs.AFinishThatMostDisksHave.is_believed_by_each_machine_alone` guards the removal.
