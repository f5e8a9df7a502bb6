# Bad weeks

`tools/bad-weeks` runs the ocean as a named run on a 4x4 grid with a spare in each row, on four network namespaces and a standby. Each week has 13 faults in a seeded order. `tests/jobs/week.py` has the rules.

**Disks.** Each is ext4 on a loop device. A power cut stops the processes, pulls the cable, and keeps a copy of the image, which lacks whatever is still in the inner file system's cache. A test shows that an unsynced
line is lost. Ext4 keeps more than POSIX promises, so the strict cuts at every `fsync` stay in `storage_tests`. A hung disk is a preloaded `fsync` that waits: `fsfreeze` would leave processes that nothing can kill if the tool died.
So a process that cannot be killed has not been tried.

**What it leaves out.** The next fault comes only once the job has confirmed new checkpoints. The exceptions are a dead machine, which stays dead through later faults, a second power cut in the restore, and one in a takeover.
The supervisor copies the unit's rules, and is not systemd. `disk-timeout` is 5 s: with the default of 600 s, a write of the program's own that hangs holds the job for that long.

## What they found

| seed | what happened | cause and cure |
| --- | --- | --- |
| 1 | A standby took a place, and exited with 2: "no record of the run". | It was also given `rejoin`, the way into a run that has no name. Without that it has not happened again. |
| 100, 105 | The job stood still after a disk hung. | The root hung in the `fsync` of its own picture, so no rank got to a save, which alone looked at `disk-timeout`. `rank-timeout` would have moved the rank to a spare on the same disk. In a job with standbys, the host now tries its disk itself, and gives up its place. Week 100 then waited 6.9 s. Without `--standby` there is still only `rank-timeout`. |

The reader of a named run's record was added to `tools/fuzz checkpoint`, and its writes to the cuts at every `fsync`, with two planted missing syncs. Neither found anything. That fuzz was short: 44,577 runs, with only the undefined-behaviour sanitizer.
