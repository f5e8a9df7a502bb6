# A check of kept checkpoints

An independent check of `--keep`, `--archive`, `gridcast checkpoints`, `create --source`, `any-grid` and `StoredCheckpoint`, from ca3fcbb2 to 962748b2.
It read the code for one fault and its moment, and tried each on real processes. The "machines" were launchers on one host's loopback. It found no wrong state and no lost confirmed checkpoint.
The checker wrote the three commits that mend its finds, so those have had no independent check of their own.

## The record

Nine named runs of a Python program, on four machines with a spare row, 80 to 120 s each, with `--keep 3 --keep-interval 1s --archive-interval 0s`. They saved by `flush()`, by `start_save()` or by replayable timesteps, on local disks or in a shared folder.
Each rank's 256 KiB were a function of its rank and step, and were compared in every step. The last three runs were of 962748b2.

| faults and commands | count | what was compared |
| --- | --- | --- |
| A rank killed, a machine killed and restarted | 70, 45 | The run went on, and no rank saw a wrong state. |
| All machines killed at once | 141 | The next attempt restored the newest on disk, or the one that was asked for. After `flush()`, the newest was no older than the last confirmed. |
| After those: `--source NAME`, chosen at random | 67 or more | That step was restored, and every whole checkpoint was still listed. |
| After those: every disk removed, and `--source ARCHIVE` | 28 | The archive's newest step was restored. |
| `--copy-to` out of the live run, through the deaths | 1,255 | None failed. |
| Checkpoints read whole by `StoredCheckpoint` | 4,672 | All ranks had one step, and the right bytes. |

These kills lose no cached writes. Three runs also reported a kept checkpoint that lacked parts, which is find 6.

## Finds

| | what happened | now |
| --- | --- | --- |
| 1 | With the defaults, kept checkpoints filled a disk with room for 2.5 in every save. The program's own output there failed with ENOSPC in 3 of 6 jobs, and not in the one of 53782fb5. | Fixed in 96c93ecd: they go while a checkpoint's room is still free. No failure in 5 jobs. So one older checkpoint needs room for four. |
| 2 | A disk that lacked the source was said to need "only `resume`", but kept the old record of the run. After a stop, a finish or with other words, its `resume` ended if it came first, and the others waited. | Fixed in 96c93ecd: the message and the manual give the command that it needs. |
| 3 | After a backup was put back, each new copy was the archive's oldest, and was removed at once. The log asked whether the machines share the folder. | 80f24426 logs the cause and copies nothing. The run still needs another archive. To order by time would let one wrong clock remove the newest. |
| 4 | With `start_save()` on a shared disk, ranks wrote while another was still removing. With room for 2.0 to 2.3 checkpoints, 9 of 9 jobs of 53782fb5 had a save refused, so this is older than keeping. | 962748b2 finishes the removal first: 1 of 12 jobs, which had 1% to spare. |
| 5 | A frozen archive holds each rank's part open. With room for 2.1 checkpoints, a save was refused. With room enough all saves succeeded, but the job could not end until the thaw, 45 s later. | Open. Both are in the manual, and the first is a known issue with a test. |
| 6 | A disk whose ranks have left never thins out its kept parts. And going back may keep the checkpoint before the newest, which a kill had left half removed. `--verify` then exits with 1, though the others are whole. | Open. The first is in the manual. |
| 7 | Ranks that open different folders as "the newest" may read different steps. The ocean then computed from them, and ended with a mismatch of calls. | The manual says to give a copy or a name. |

Three more that this reading found had just been fixed by the author, in ca3fcbb2.

## Verdicts

| promise | verdict | behind it |
| --- | --- | --- |
| `--keep` older ones are kept, and whole | Held, but for find 6 | The record. |
| They give way before a save is refused | Held, but for finds 4 and 5 | 8 ranks on tmpfs and ext4 with room for 2.0 to 3.3 checkpoints, 60 to 200 saves a job, beside 53782fb5. |
| A program that fitted still works | Broken, and fixed | Find 1. One that writes more than its state between two saves can still fill the disk first. |
| Nothing goes back unasked | Held | The record. A machine that was away during a going back returned, and took nothing back through a later kill of all. |
| The list, `--verify` and `--copy-to` of a live run | Held, but for find 6 | The record. A part that was empty, short, long, missing, another rank's or another run's was refused by `--verify`, `create` and Python. |
| The archive outlives every disk | Held | The record. Two runs in one archive kept their own, and a source without a name was refused. |
| A failure of the archive is logged | Held | An archive that was a file, and one that a machine did not share. Find 3 had the wrong words. |
| The archive fails no save | Broken | Find 5. |
| Going back on purpose | Held, after find 2 | The record. Also moved folders, two machines, `--lost-disks`, a standby in a lost machine's place, a change of mind, and a command that reached one disk, after which the run is refused with a reason until all have it. |
| The source is held, and newer ones stay | Held | The record. On a disk that is short of room, newer ones go. |
| Another grid is refused unless declared | Held for rows and columns. Broken for `--wrap`, as the manual says | 1x2 to 2x1 and back, with a kept one of the first grid. `resume` needs `--any-grid` too, which the manual now says. |
| Any rank's parts can be read by name | Held | Python in the record. C, C++ and Fortran only by the project's tests. |
| Earlier folders still open | Held | A new folder of 53782fb5 was resumed, copied and taken back, and 53782fb5 then resumed that. The stored folders of b901ad5f and 05d548f0 were verified, copied and read, but not resumed here. |
| Bad input changes nothing | Held | Seven settings and seven commands. |
| Power cuts that lose cached writes | Not tried | Only the project's `storage.PowerCuts.*`, which pass. |
| Under 2% of the target's timesteps | Not tried | |
| With `--mpi`, forced coding, rank 0's input, NFS, quotas or a read-only disk | Not tried | |

## The tests

Those of keeping, archiving, copying and going back, the ocean's among them, passed eight times each beside the last three runs. None was found to depend on timing. They were not run under the sanitizers here.
