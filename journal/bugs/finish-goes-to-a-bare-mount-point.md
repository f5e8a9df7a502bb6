# A finish goes to a bare mount point

**Found by** an independent check of the disks' fixes.

**How it showed.** A shared folder was unmounted for 12 s as the ranks finished. Once it was back, every `resume` went on waiting to record the finish. The next ran the last steps again.

**Cause**, as read. The record is written into the mount point, and `RunEnding::tick()` tries again only after a failure.

**Fix.** None yet. It should try again for as long as too few disks have the finish.

**Test.** `jobs.TheFinishOfARunWithASharedFolder.is_recorded_once_that_is_back`, which is expected to fail.
