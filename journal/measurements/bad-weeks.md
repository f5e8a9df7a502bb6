# Bad weeks

`tools/bad-weeks` runs the ocean as a named run on a 4x4 grid with a spare in each row, on four network namespaces and a standby. Each week has 13 faults in a seeded order. `tests/jobs/week.py` has the rules.

**Disks.** Each is ext4 on a loop device. A power cut stops the processes, pulls the cable, and keeps a copy of the image, which lacks whatever is still in the inner file system's cache. A test shows that an unsynced
line is lost. Ext4 keeps more than POSIX promises, so the strict cuts at every `fsync` stay in `storage_tests`. A hung disk is a preloaded `fsync` that waits: `fsfreeze` would leave processes that nothing can kill if the tool died.
So a process that cannot be killed has not been tried.

**What it leaves out.** The next fault comes only once the job has confirmed new checkpoints. The exceptions are a dead machine, which stays dead through later faults, a second power cut in the restore, and one in a takeover.
The supervisor copies the unit's rules, and is not systemd. `disk-timeout` is 5 s: with the default of 600 s, a write of the program's own that hangs holds the job for that long.

## Twenty weeks

`tools/bad-weeks --first 100 --jobs 5` at `461673c1`, on five cores of a machine whose load was 200 to 700. **18 of 20 passed.** Weeks 109 and 115 missed the 30 s, and were ended there. No week printed a wrong
bit, or went back past a checkpoint on disk. The table has the seconds from having enough machines until the ocean printed a step, in the 18. It prints every 100th, which alone took up to 10 s under that load.
These weeks would have excused an ocean that ended before it had confirmed new checkpoints after its last fault. The tool no longer does.

| fault | median | longest |
| --- | --- | --- |
| `dead_node` | 9.2 | 11.4 |
| `dead_machine` | 14.4 | 22.6 |
| `replacement` | 12.9 | 15.7 |
| `half_reboot` | 11.4 | 20.6 |
| `power_cut` | 9.8 | 21.3 |
| `slow_node` | 18.0 | 28.9 |
| `hung_write` | 10.6 | 13.9 |
| `full_disk` | 10.4 | 13.5 |
| `lost_disk` | 9.9 | 14.8 |
| `old_attempt_behind_a_cut` | 16.8 | 20.2 |
| `cut_in_halves` | 10.1 | 19.5 |
| `time_limit` | 9.6 | 22.0 |
| `power_cut_in_a_takeover` | 11.7 | 14.5 |

## What they found

| seed | what happened | cause and cure |
| --- | --- | --- |
| 1 | A standby took a place, and exited with 2: "no record of the run". | It was also given `rejoin`, the way into a run that has no name. Without that it has not happened again. |
| 100, 105 | The job stood still after a disk hung. | The root hung in the `fsync` of its own picture, so no rank got to a save, which alone looked at `disk-timeout`. `rank-timeout` would have moved the rank to a spare on the same disk. In a job with standbys, the host now tries its disk itself, and gives up its place. Week 100 then waited 6.9 s. Without `--standby` there is still only `rank-timeout`. |
| 115 | With a machine dead and a node retired, a disk hung. The restore came after 29.7 s. | The failed attempt waited 15 s for the launcher that had given up its place, and that host then took the place back. With both changed, the same seed restored after 16.2 s. The first gained 12 s, and the second 2 s. Only weeks 109 and 115 were played again. |
| 109 | **Open.** A slow node was named after 6 s, but had not retired after 30 s, and no step was printed. | Probably it had not got to a save, the only place where it retires: 25 steps at a tenth of 10 a second take 25 s. That is not shown, since the story had no `status` then. Played again it took 17.6 s, with nothing changed for it. Ending such a node as a crash would be quicker, but a living rank is promised to move only in a save. |

The reader of a named run's record was added to `tools/fuzz checkpoint`, and its writes to the cuts at every `fsync`, with two planted missing syncs. Neither found anything. That fuzz was short: 44,577 runs, with only the undefined-behaviour sanitizer.
