# A mount point still becomes a voter

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** One machine came up once without the shared folder: in a run's first attempt, or in a run of two machines. With the mount back, the run had "1 of 2 disks", and waited.

**Cause.** Before the first checkpoint, `Loading::voters()` takes every claimed disk. And on two machines no partners share a disk, so a save records both.

**Not fixed.** The first case needs the check of partners before the set is recorded.

**Test.** `ASharedFolderThatOneMachineLacked` in `tests/jobs/moved_runs_test.py` is expected to fail.
