# A folder that comes back during a fresh run can be written to

**Found by** CI, under sanitizers.

**How it showed.** An old run's folder came back, by a symbolic link, just as a fresh run made its first save. The save was refused, but one of the old files had changed.

**Cause.** A claim checked the folder, synced it, and then wrote by its path. Making room for a checkpoint and removing older ones did the same.

**First fix.** A task that checked the folder resolved its links once, and worked there. That pinned the links, and not the folder: a mount or a renaming still changed what the path meant.
With two folders swapped during a claim, the other run's was written to in 11 of 12 jobs.

**Fix.** A folder is a descriptor. Each task of a disk's thread opens it once, checks its run, and makes every call relative to that (`storage/open_folder.hpp`). A `CheckpointFolder` cannot be copied,
so no task can be given one that outlives it, and blocks `umount`. A swap in the middle of a task is then the same as one just after it. Reading for this found four writers that had no check at all:
the copies that only pass through a rank, the mark of a founding, the mark of rank 0's input, and the touching of old files.

**Not taken.** Paths through `/proc/self/fd` gave 0 of 12 too, in six lines. But every message would have to be translated back, and that folder is empty once a process's main thread has ended.

**What is left.** Files that are copied *into* a live folder are removed by their stamps alone. That is among the limits. A launcher also proves a folder writable before it knows whose it is, by a temporary file that it removes at once.

**Tests.** `storage.AnotherRunsFolder.*` swap the folders at each `fsync` of a restore, a save and a flush. With the folder opened anew for each call, all three fail, and 18 swaps change the other run.
`jobs.OceanFiles.checkpoints_that_come_back_during_a_claim_are_not_overwritten` failed 33 of 36 times without the fix, and none of 36 with it.
