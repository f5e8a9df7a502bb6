# A finish on one disk of three is believed

**Found by** an independent check of the operator's tools.

**How it showed.** Two machines of three were lost just before the last rank exited. The third gave 69, since too few disks had recorded the finish. Its next `resume` gave 0 by itself. When the two came back, they began an attempt, although 0 promises that nothing starts again. If all three come back together, none begins.

**Cause**, as read. `RunEnding` writes a finish before it knows of a majority, and believes any that it finds on a disk.

**Fix.** None yet. A finish that is found should count only with most disks, or with a mark that it had them.

**Test.** `jobs.TheFinishOfANamedRun.gives_0_only_once_most_disks_have_it`, which is expected to fail.
