# Saves that the library times

**The problem.** A program that saves every four timesteps loses four of them to a late death, though most windows have slack for more saves. And it must choose the number.
`begin_timestep()` leaves that to the library. It is the first piece of [replay](replay.md), and [the manual](../../docs/checkpoints.md#timesteps) has its rules.

## The timers that were tried

These are calculated, by an event model of a week with a death every 15 minutes at random. A window is 6 s, a save 2.05 s and a recovery 2.9 s. Each figure is the mean of three seeds.

| timer | timesteps of 4.84 s: spells over 30 s behind | most behind, s | time over 10 s | of 5.34 s: spells | most behind, s | time over 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| Every 4 timesteps | 25 | 67 | 6.9% | 69 | 141 | 47% |
| Young's interval alone, 61 s | 355 | 199 | 17% | 259 | 277 | 42% |
| When on time, or else every 4 | 11 | 53 | 2.2% | 66 | 145 | 43% |
| When on time, or else Young's | 24 | 122 | 2.2% | 63 | 188 | 15% |
| That, and when 1.25 saves' time has been made up | 5 | 44 | 2.9% | 66 | 145 | 43% |
| **That, with 1.5** | **5** | **44** | **2.9%** | **66** | **102** | **22%** |
| With 2 | 11 | 54 | 2.2% | 62 | 138 | 15% |
| With 3 | 17 | 54 | 1.9% | 65 | 163 | 15% |

"On time" is at most 0.5 s behind. With 0.1 or 1 s, the chosen row's spells stay within one. I first meant to give saves half of the slack, which is the row with 2. Two thirds has the lowest peaks at both speeds.
A fixed most cannot suit both: every 4 leaves timesteps of 5.34 s only 0.6 s in 24 to catch up. No timer brings the spells of the slower model down, which takes replay.

## In the simulator

These are of `workloads/replay.toml` with `--simulate --grid 4x5 --timesteps 9`, and one rank of 256 MB on each node. A timestep takes 4.5 s there, and 4.8 s on the target's grid, which has less slack.
Each row has 16 runs with one death: in each of timesteps 4 to 7, at 0.3 s, at 2.5 s, at the end of its work, and at the end of a save if it has one. A third are the root's. All passed the benchmark's checks.

| seconds behind the clock | computing in each timestep | least | mean | most |
| --- | --- | --- | --- | --- |
| `every = 4` | none | 1.6 | 11.8 | 22.9 |
| Timed | none | 1.6 | 7.4 | **13.0** |
| `every = 4` | 0.5 s | 2.6 | 13.7 | 25.4 |
| Timed | 0.5 s | 3.0 | 11.0 | **19.4** |

The gain is all slack: the timer saves after every second timestep, or every second or third with computing. Neither reaches the 8 and 10 s that replay is to give.

## What the call costs

From Python, on four real processes without emulation, and on a machine with a load of 70 on 32 cores. These are the least and the median times.

| call | ms |
| --- | --- |
| An allreduce of 72 bytes | 0.1, 0.5 |
| `begin_timestep()` with a state of 8 bytes | 0.8, 4.0 |
| With 64 MB, which Python's call copies | 12, 19 |

Python makes the call on a thread of its own, as it does a save, so that Ctrl-C can end it. That is the likely cause of the second row, and was not profiled. The other languages were not timed.

## Other choices

- **Slack needs a setting.** A program that waits for its clock looks like one that computes. With no `timestep-window`, the timer only wastes least, and a death costs half a minute or more of the target's work.
- **Each rank keeps the time at which its next timestep is due**, and all agree on the greatest lag. Summing the timesteps' lengths would miss a pause within the allreduce itself, or else count each rank that is late in turn.
- **The time at risk runs on through a restore.** Otherwise a job whose deaths come sooner than its saves would make no progress until some 60 deaths had lowered the mean.
- **A wish to move forces one save**, and one more after each restore. A node may wish for a move that has no spare, and would otherwise force a save in every timestep.
- **A program with threads copied its state in every call**, [until replay was built](replay.md#as-it-was-built). Another thread may destroy the state while this one waits in the allreduce, so it must be read before. Deciding one timestep ahead would save that copy, but delay stops and moves by a timestep.
- **The declaration is each rank's own.** Only `finish()` reads it today, and one rank's refusal reaches all. The replay must add "all have declared" to the allreduce, and a save after each restore.
- **`gridcast bench` stops its clock** while ranks check their buffers, so it tells the library by `discount_time()`. It calls `begin_timestep()` where it would have saved, so a save still counts in the timestep before it.
- **The ocean keeps its own saves.** It draws pictures within its timesteps, and its restarts from steps of 25 are what its tests compare.
