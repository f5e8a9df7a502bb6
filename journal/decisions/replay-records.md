# Where a replay's records lie, and what a death costs

**The problem.** [A replay](replay.md) needs the shared results since the last save: 384 MB for each of the target's timesteps, and four of those between saves. A node has 2 GB.
That is room enough for an idle spare, but a rank's states and buffers take 1.85 GB, and a newcomer needs both at once.

## Memory

| way | why, or why not |
| --- | --- |
| All in memory, freed as it is used | The newcomer's program allocates its states before it has used any: 1.5 + 1.1 GB, calculated. |
| All in a mapped file | The spare's page faults could wait for the disk, and every commit waits for the spare. Not tried. |
| To a file only at the takeover | It races with the program's first allocations, or delays them. Not tried. |
| **The first 800 MB in memory, and the rest moved to nameless files by a thread** | One rule, and no work at a takeover. If there can be no file, 1.6 GB still fit an idle spare. |

These are peaks of resident memory on real processes at full size, with one rank of 256 MB a node. The kernel's cache of those files is not counted, since it can be written out.

| GB | before replay | with it |
| --- | --- | --- |
| A survivor | 1.84 | 1.85, and one of them 1.91 |
| The root | 1.92 | 2.18 with its scattered blocks in memory; **1.98 and 2.03** with them in files, in two runs |
| A spare that holds three or four timesteps | | 1.37, with four ranks a node |
| The newcomer | 1.84 | 1.83 to 1.95 |

With four ranks of 64 MB, the benchmark's own buffers and states put every node at 2.4 GB, and the root at 2.5. So that job does not fit 2 GB, whether or not it is replayed.

Three things that I had wrong:

- **Fresh pages are not cheap.** In a virtual machine that gives free memory back, 256 MB of huge pages took 0.8 s to touch, against 0.02 s for pages just freed. The spare touched them as it listened,
  and timesteps took 6.7 to 7.0 s against 4.8 simulated. The thread now touches them first, and on a quiet machine timesteps took 5.1 to 5.2 s. The first figures are from a loaded machine, so the gain alone is not known.
- **A file may give back other bytes.** An independent check zeroed 4 kB of one, and the newcomer ended with a wrong result in silence. Each 32 kB now has a checksum, which is compared on the copy that is used.
- **The simulator kept real bytes as runs of eight**, which suited an image's header. A root's newcomer fetches megabytes of them, and one death ran for over eight minutes.

**A late spare does not copy the record from another**, as the design had it. Its port is full of listening for 4.2 s of each 6, so 1.5 GB would take longer than the next save is away.
A takeover prefers the spares that have listened longest, which [`holders.pml`](../../tests/model/holders.pml) checks with three planted bugs.

## What a death costs

`benchmarks/replays` and `benchmarks/deaths` make these, from `workloads/replay.toml`. Each figure is of one run. No run had a wrong result or a conflict.

| seconds behind the clock, simulated at full size | no computing | 0.5 s of it |
| --- | --- | --- |
| 8x9, deaths at 20 moments, four of them the root's. All were replayed, with a calm run's digests. | 1.6 to 4.9 | 3.4 to 6.9 |
| 64x65, at the worst of those moments: the end of a save | **6.1** | **8.8** |

| on real processes, on 32 quiet cores | lost, s |
| --- | --- |
| 32x33 with four ranks at scale 50: ten deaths, all replayed | 4.6 to 5.1 each |
| Their ten repairs, each with the save that it needs | 9.3 to 10.3 each |
| A silent death, by a pause of 12 s | 7.7 |
| 3x4 at full size with 0.5 s of computing: one rank a node; four | 2.8; 4.2, which left it 3.5 and 5.2 s behind |

On 32x33 an undisturbed timestep took 6.0 s, so that job falls behind by every save: 7.0 s in nine timesteps, and 12.7 s with one death. The ten deaths and repairs came in 30 timesteps, and left it 151 s behind.
The paused node later came back, and its ranks went home in the run's last `save()`. That sends all ranks back, as any takeover in a `save()` does.

**Where the time goes**, simulated on 32x33 at scale 50: the survey takes 0.06 s, the tally 0.19, the records 0.01 and the fetch 2.18. Real processes held the world for 3.4 to 3.8 s, and the second more was not profiled.
Then the open call begins again, which costs up to 2.2 s. The fetch is one state through one port, and the call must begin again lest it mix two lives. So the two largest parts are at their floors, and I changed neither.

## The same job, before and after

`gridcast bench workloads/replay.toml --grid 32x33 --scale 50`, on 32 cores whose host took some CPU. The first two rows took turns. The third ran later, on another such machine. No run had a wrong result or a conflict.

| commit | the death lost, s | most behind, s |
| --- | --- | --- |
| `62125829`, with no replay | 49.4, 48.6, 48.8 | 59.9, 56.9, 58.7 |
| `f5c30f62`, whose [root's record could overflow](replay.md) | **31.9**, 5.2, **32.3** | 41.3, 18.4, 40.6 |
| `85c1408c` | 3.8, 5.0, 4.8 | 27.6, 17.7, 19.0 |

Timesteps without a save took 5.9 to 6.4 s, so every save adds to the lag, and none is made up. The root's record now forces one every three timesteps, since at this scale its 4,096 blocks' headers count.
In the first run of the last row the host took far more CPU, timesteps took up to 7.6 s, and 2.7 GB were relayed in place of 53 MB. That was not traced.

## A day of deaths

These are simulated on 4x5 at scale 500, where a timestep with computing takes 5.4 s, as on 64x65. Deaths come every 15 minutes at random, and each is repaired after five. All were replayed.

| computing | `record-size` | hours | deaths | most behind, s | time over 10 s |
| --- | --- | --- | --- | --- | --- |
| none | 1600MB | 12 | 49 | 10.3 | 12 s |
| 0.5 s | 1600MB | 24 | 96 | **162** | **20 hours** |
| 0.5 s | 3200MB | 12 | 49 | 11.8 | 53 s |

**With computing, the usual bound is too low.** It forces a save in every four timesteps, which leaves almost no slack for catching up. With a disk for its files, a spare can keep more in the same memory.
The default stays, since a spare that can make no file must still fit 2 GB. The first and last rows had a calm run's digests. For the second I did not keep the exit code that says so.
