# A mount point still becomes a voter

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** One machine came up once without the shared folder: in a run's first attempt, or in a run of two machines. With the mount back, the run had "1 of 2 disks", and waited.

**Cause.** Before the first checkpoint, `Loading::voters()` took every claimed disk. And on two machines no partners share a disk, so a save records both.

**Fix, of the first case.** Before the first checkpoint, if there is just one disk that partners share, only that becomes a voter. No save could succeed on the others beside it.
`disks.pml` has that choice.

**Fix, for two machines.** The job sees one disk with the run and one empty folder, just as after a move from a shared folder to the machines' own disks. So it cannot refuse that save.
But [the senior of two disks breaks the tie](one-lost-disk-of-two-strands-a-run.md), and that is the shared folder.

**What is left.** If rank 0's machine lacks the mount in the very first job of `gridcast run` on two machines, its mount point is the senior. Nothing tells that from a disk of its own that is then lost.

**Tests.** `ASharedFolderThatOneMachineLacked` in `tests/jobs/disks/moved_runs_test.py`, and `ASharedFolder.*InTheFirstJob` in `tests/storage`.

**Cost.** A run that has no checkpoint, and whose saves are refused, needs `--lost-disks` if it then loses that one disk.
