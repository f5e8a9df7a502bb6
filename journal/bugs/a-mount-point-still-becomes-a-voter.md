# A mount point still becomes a voter

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** One machine came up once without the shared folder: in a run's first attempt, or in a run of two machines. With the mount back, the run had "1 of 2 disks", and waited.

**Cause.** Before the first checkpoint, `Loading::voters()` took every claimed disk. And on two machines no partners share a disk, so a save records both.

**Fix, of the first case.** Before the first checkpoint, if there is just one disk that partners share, only that becomes a voter. No save could succeed on the others beside it.
`disks.pml` has that choice.

**Not fixed: two machines.** The job sees one disk with the run and one empty folder, just as after a move from a shared folder to the machines' own disks, where saves must succeed.

| considered | why not |
| --- | --- |
| Refusing that save | It would refuse that move too, and a run that is created on one of two machines. |
| Letting the older of two disks break the tie | It should be safe, since every majority would have that disk. But it needs a new field in the record, and changes who may confirm. |

**Tests.** `ASharedFolderThatOneMachineLacked` in `tests/jobs/moved_runs_test.py`, whose case of two machines is expected to fail, and `ASharedFolder.*InTheFirstJob` in `tests/storage`.

**Cost.** A run that has no checkpoint, and whose saves are refused, needs `--lost-disks` if it then loses that one disk.
