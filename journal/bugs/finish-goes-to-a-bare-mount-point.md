# A finish goes to a bare mount point

**Found by** an independent check of the disks' fixes.

**How it showed.** A shared folder was unmounted for 12 s as the ranks finished. Once it was back, every `resume` went on waiting to record the finish. The next ran the last steps again.

**Cause.** The record was written into the mount point, and `RunEnding::tick()` tried again only after a failure.

**Fix.** It tries again for as long as too few disks have the finish, whether the last write failed or not. Which disks count is as before.

**Test.** `jobs.TheFinishOfARunWithASharedFolder.is_recorded_once_that_is_back`.

**Cost.** A launcher that waits to record a finish syncs its folder every 2 s.
