# An idle machine's new disk has a record but no vote

**Found by** CI.

**How it showed.** A retired machine's disk was replaced, got a record, and a checkpoint followed. After a power cut and the loss of another disk, the run waited. That happened in 2 of 229 repeats.

**Cause.** The launcher filled the disk by repeating its last errand. Rank 0 waits for no repeat, so it could confirm the next checkpoint before it knew the disk's name.

**Fix.** A repeat leaves a disk that is new to the run empty, and says so. The next save then sends a new errand, and waits for it. That is in no model, and has not been attacked.

**Test.** `jobs.AWholeCheckpoint.outlives_a_disk_after_a_retired_machines_failed_and_was_replaced`, which failed 2 of 16 times without the fix. The test that first showed it has the same steps as before.
