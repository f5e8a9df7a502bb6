# Disks that are mounted late lose their checkpoint

**Fixed.** `jobs.DisksThatAreMountedLate` shows it.

An independent check of the operator's tools found it. A new disk was full at one start, and so kept only the run's name and a claim. At the next, the
other two were not mounted. The job began afresh, took them in as they were mounted in turn, and deleted their checkpoint.

By reading, `DiskSteps::claim()` takes the run's name from a disk that has no record, so the new run passes for the old.

Since `make_room_for()` removes older checkpoints before a disk is known to be one of the record's, it also shows if both are mounted at once.

**Fix.** A job that begins afresh marks all its disks before it claims any, until its first record is confirmed. A claim with no record shows that the run has other disks, unless it and most ranks' disks have that mark. The restore is then refused.
The cost is one more step and sync at a run's first start. A folder that the last release had only claimed must be emptied.

The first version asked only for the claimed disk's own mark. But a disk that is dropped in a run's very first restore keeps that.
