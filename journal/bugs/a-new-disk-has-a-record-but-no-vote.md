# An idle machine's new disk has a record but no vote

**Found by** CI.

**How it showed.** A retired machine's disk was replaced, got a record, and a checkpoint followed. After a power cut and the loss of another disk, the run waited. That happened in 2 of 229 repeats.

**Cause.** The launcher filled the disk by repeating its last errand. Rank 0 waits for no repeat, so it could confirm the next checkpoint before it knew the disk's name.

**First fix.** A repeat left a disk that is new to the run empty, and said so. The next save then sent a new errand, and waited for it.

**Two rarer forms**, found by reading. The repeat looked at the folder and wrote to it by two openings of its path, and the disk could be replaced in between. [A folder is now a descriptor](a-folder-that-comes-back-is-written-to.md).
And rank 0 waits for some new errands no more than for a repeat, such as the one that removes old records. A launcher that was late with one filled the new disk.

**Fix.** An errand says whether rank 0 waits for it, and no other gives a new disk its first record. That is in no model: it only delays a vote.

**What is left.** A disk must have a record before it may vote, and rank 0 waits only 2 s for a slow one, or 4 s for a frozen launcher. Such a disk votes from the first checkpoint after its reply.
To wait longer would let one hung idle disk hold up every checkpoint.

**Tests.** `storage.AnIdleMachinesNewDisk.*`, and `jobs.AWholeCheckpoint.outlives_a_disk_after_a_retired_machines_failed_and_was_replaced`, which failed 2 of 16 times without the first fix. The test that first showed it has the same steps as before.
