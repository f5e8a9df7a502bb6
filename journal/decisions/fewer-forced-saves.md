# Fewer forced saves, and going home in the slack

**The problem.** With 0.5 s of computing, [a simulated day](replay-records.md#a-day-of-deaths) fell 162 s behind. A spare could keep 1600 MB, which forced a save in every four timesteps and left no slack to catch up with.
At scale 50 the root's record forced one in every three.

## What was built

| change | how |
| --- | --- |
| `record-size = auto` | 6400 MB as far as files can hold it, and otherwise 1600 MB. Files count if they are on a disk, are being written in time, and take at most half of its free space. |
| Spares say what they can keep | In the `prepared` of each call that they hear. One rank's node knows, and the maximum in `begin_timestep()` tells all. So a spare whose disk is missing or fills gets a save in time. |
| Compact records | Blocks of one size for ranks in a row are one entry. A scatter to 4,096 ranks took 131 kB of entries, and now 32 or 64 bytes. |
| The timer | A job that is behind saves once a replay would redo two saves' time, where it was one. Reading the record back counts, at 2 GB/s. |
| Going home waits | With a `timestep-window` it forces no save, and waits while the job catches up. The repaired node is a spare meanwhile, so nothing is at risk. |

I first meant each rank to probe its own machine for files, in place of the spares'. That needs no message, but a spare on a machine without a disk would then drop its record where it now keeps it.

## What each gains

An event model of three days with three seeds, for timesteps of 5.4 s with 0.5 s of computing, a death every 15 minutes and its repair five minutes later. Each row adds to the one above.

| calculated | most behind, s | over 10 s, s a day |
| --- | --- | --- |
| Records of 4 timesteps | 73 | 31,205 |
| Of 8 | 29 | 951 |
| Of 16 | 30 | 823 |
| Saving at two saves' time; at 2.5; at 3 | 30; 26; 26 | 823; 541; 587 |
| At two, and going home in a save that is due | 23 | 365 |
| **And only once the job is on time** | **22** | **193** |

With timesteps of 5.34 s the timer's row went from 740 to 541 s. Waiting for 2.5 saves' time gains a little more, but the worst death then cost 9.0 s in place of 8.1, and the limit is 10.
With timesteps of 5.6 s and no computing, records of 16 give 1,054 s where those of 8 give 6,733, which is why the default is 16.

In the simulator, by `benchmarks/replays day workloads/replay.toml --grid 4x5 --compute 0.5 -- --simulate --scale 500`. Every death and repair was replayed, with a calm run's digests.

| simulated | hours | deaths | most behind, s | over 10 s, s |
| --- | --- | --- | --- | --- |
| `039f753c` | 4 | 15 | 25.4 | 8,172 |
| The longer record alone: that, with `--record-size 6400MB` | 4 | 15 | 12.5 | 41 |
| The timer and going home alone, with `--record-size 1600MB` | 4 | 15 | 13.5 | 1,703 |
| All | 4 | 15 | 6.4 | 0 |
| All, where it was 162 s and 20 hours | 24 | 96 | **19.7** | **333** |

On real processes at full size, on 2x3 with no window, the spare kept seven timesteps and replayed a death in the eighth. With `TMPDIR` in memory, a save came after four.

The simulator and scaled runs take the whole 6400 MB as given, divided by the scale. So they do not hold a newcomer's fetched blocks to 267 MB, which the target's 16 timesteps just keep within.

**The benchmark changed too.** A repair's `seconds_lost` ran from the restart to the move, and so would have included the ordinary saves that it waited through. It now has only the save in which ranks go home.
