# What deaths and repairs cost when they overlap

**The problem.** With [ten deaths and their repairs](../measurements/ten-deaths-and-repairs.md) on 32x33 real nodes of four ranks at scale 50, three deaths of 20 lost 10.7 to 13.8 s, where the aim is 10.
Repairs lost 6.3 to 17.6 s, where it is 3. Their saves took 7 s, against 2.4 for a usual one.

Rank 0 printed the time of each step of a save and of a replay. That showed three causes.

## The benchmark charged a loss to two faults

**This gains the library nothing.** A death was charged its whole timestep, and so any save at its end that moved *another* node's ranks home. A repair was charged all the timesteps until its ranks went home, and so every death among them.
On 6x7 real nodes, deaths that held the job up for 4.1 s were reported at 8.4, and repairs whose saves took 4.2 s at up to 12.5. The three deaths over 10 s fit that: 5 s and a save of 7.

`src/bench/results/takeovers.cpp` has the new rules. They still charge a repair the whole save in which its ranks go home, though that was due anyway, and now also the timestep after it.
A death is still charged an ordinary save in its timestep, and a move's save unless it was mended before that began.

## The timer saved at the worst moments

A newcomer counted all the time before it came as work that a replay would redo, since it had not waited through it. Every rank counted a move so too. After a death the timer thus read 11 to 30 s at risk, in a job that computes nothing.
That forced a save within a few timesteps, often in that of the next death. The lag was then at its greatest, which passed for "not catching up", so ranks went home just then.

| the ten deaths, simulated on 8x9 at scale 50 | saves among the faults | most behind, s | worst death, s |
| --- | --- | --- | --- |
| `53782fb5` | 5, of which 3 moved ranks | 29.6 | 6.2, and 12.5 as it was charged |
| A newcomer adopts the others' time at risk, and ranks do not go home in a death's timestep | 1 | **34.1** | 7.3 |
| **And all the time is at risk once half of the spares have come since the save** | 2 | **18.4** | 6.2 |

**The second row was my first fix, and it was worse.** The early saves had been doing good by accident. A repaired node has no record until the next save, so without those, deaths sent ranks to other rows, and timesteps took up to 9.7 s.
In the last row no ranks have gone home by the end, since the job is still catching up. That is work put off, and not saved: the repaired nodes serve as spares meanwhile.

I first counted all the time as at risk when no spare had the record, even with no spare at all. On 4x5 with four holes that forced a save of 10 s straight after a death, and a simulated two hours fell 38.5 s behind, against 31.2.

These are of `benchmarks/replays day workloads/replay.toml --grid 4x5 --compute 0.5 --hours 2 --between 450 -- --simulate --scale 500`, with seeds 1, 2 and 3. The second row's runs had a calm run's digests.

| | most behind, s | over 10 s, s |
| --- | --- | --- |
| `53782fb5` | 10.1, 11.8, 31.2 | 8, 43, 696 |
| Now | 8.2, 10.4, 29.9 | 0, 14, 640 |

The third has four deaths in 20 timesteps. Played alone, the last of those loses **10.9 s, where none lost over 8.5**, since fewer saves leave it more to replay.

A death that comes before the last one's stand-in is gone may need the copies remade, which is 2.05 s more. On 8x9 that was one death of ten, and is now three.

## Short steps are long on a crowded machine

These are rank 0's seconds in a save that moves one node's ranks while a stand-in keeps a copy, on 32x33 real nodes on an idle machine of 32 cores. Each column has three such saves.
The first two took turns, as three runs. The last is of one later run on another such machine, and includes other work on short calls and plans.

| step | `d31d4915` | rank 0 alone chooses the stand-ins | and a short tally |
| --- | --- | --- | --- |
| Timing, agenda and sizes | 0.33 to 0.41 | 0.38 to 0.42 | 0.35 to 0.36 |
| The copies, in four pieces | 2.45 to 2.55 | 2.45 to 2.52 | 2.46 to 2.50 |
| Choosing movers and stand-ins | 0.14 to 0.35 | 0.13 to 0.16 | 0.15 to 0.18 |
| The third copies, and the image for the home | 2.31 to 2.48 | 2.26 to 2.27 | 2.10 to 2.26 |
| The new map, and the survey | 0.57 to 0.75 | 0.58 to 0.67 | 0.42 to 0.57 |
| The tally | 0.49 to 0.75 | 0.49 to 0.53 | **0.05 to 0.11** |
| The replay's other four steps | 0.37 to 0.41 | 0.38 to 0.45 | 0.28 to 0.29 |
| **The save** | **7.1, 7.1, 7.5** | **6.8, 7.0, 7.0** | **6.0, 6.0, 6.3** |

A usual save takes 2.2 s there. So a repair adds about 3.9 s to a save that was due, where it added 4.9. **The aim of 3 s is missed, even so counted.** The links need 2.05 s of that.
The rest is a dozen short collectives and a new map, at 0.05 to 0.3 s each, since 132 processes share a core and their bytes do not shrink with the scale. On 6x7 they add 0.1 to 0.3 s.

- **Stand-ins.** Each of 4,096 ranks chose them from rank 0's map, in 1.3 ms. Rank 0 now sends its choice.
- **The tally** had six words for each rank of the job, or 200 kB. It now has four for each newcomer, and a second step has half a word a rank, unless the record is empty. A death's tally went from 0.51 to 0.58 s to between 0.29 and 0.48.
- **A wrong guess.** I had expected slow routes or a remake of copies. For up to three movers on 32x33, 90 random moves all had routes of 2.05 s.
- **Not tried:** to gather the wishes and not allgather them, and to skip a remake that has nothing to do. Each might gain 0.1 s.

## The ten deaths again

The same command, once, on `f0901d8d` with the printing. No result was wrong, no link had a conflict, and all 20 takeovers were replayed.
No undisturbed job ran beside it. Its first 32 digests were those of a job with other faults.

| seconds | `a3857bd4`, twice | now |
| --- | --- | --- |
| Deaths lost | 3.9 to 13.8 | 5.2 to 6.2, and one **8.75** with an ordinary save of 2.7 |
| Repairs lost | 6.3 to 17.6 each | **11.6 to 12.6, which is one save of 10.2 that all ten share** |
| Most behind the clock | 123, 106 | **80.5** |
| A timestep with no fault and all ranks at home | 5.7 | 5.5 |

The deaths' gain is the benchmark's, and the timer's in keeping moves out of their timesteps. The typical death lost *more* than before, by about 0.8 s, likely since more ranks were away, which slows its timestep.

**Waiting has a price on that machine.** With four nodes' ranks or more away, timesteps took 6.4 s, and 7.2 after each new map. So the job was not catching up, but no save was due for 16 timesteps.
The first save fell in a death's timestep, and moved nobody. A rule that forces the move once the job has slipped by two saves' time would help there, and was not built.
The ten movers' third copies took 5.5 s. In 5 of 40 random sets of ten, one node must send two images, which takes 4.1 s. I did not trace whether that was the cause.

## Why a repair with its save stays at 4.1 s

A save fills every holder's port both ways for 2.05 s. The mover's image must also reach its home, so that is one more state out of a port that was full, and one more into some port for the copy that the mover kept.

| way | with the save, s | why not |
| --- | --- | --- |
| As built | 4.10, simulated | |
| The mover and its partner each send half of the image home | 3.07, calculated | It still misses. |
| The home passes the image on to the partner during the save, and the copy that the mover would keep goes in quarters to four stand-ins | 2.56, calculated | An idle node must forward and count as a keeper, and a node of one rank must split its image. That is a new kind of copy. |
| Move a timestep after the save, and replay that timestep | 2.05, and the replay | The job spends as much, over two timesteps. It would only look better. |

With a `timestep-window` no save is made for a repair. So what the job spends that it would not have spent anyway is the second 2.05 s.

## The root's memory

With shared results and one rank, [the root held 2,031 MB](shared-buffers.md#what-a-node-holds). An image of 256 MB now goes in 16 pieces and not 4, so its draft is 16 MB and not 64.
Rank 0 is also the last choice among stand-ins that are as safe, since a stand-in holds 256 MB more. **A root that is one all the same, as another rank may be, needs about 2.24 GB** with shared results, by calculation.

A home that got its ranks back peaked at **2,075 MB**, which no earlier run had looked at. It held the old record until its replay was over, beside the image and its program's buffers.
Listeners now free that record when the images are announced, which is after the save is confirmed.

These are real processes at full size on 3x4, with one rank of 256 MB a node, 0.5 s of computing and one death. Each is the peak of a node's `Pss`, sampled ten times a second, in one run on a busy machine.

| MB | root | other survivors | stand-in and newcomer | idle spares | a home that got its ranks back | most behind, s |
| --- | --- | --- | --- | --- | --- | --- |
| Private buffers | 1,755 | 1,586 to 1,604 | 1,835 to 1,856 | 1,820 | it had not yet | 6.1 |
| The same with a window of 7 s, and a repair | 1,728 | 1,586 to 1,594 | 1,702 to 1,840 | 1,818 | 1,587, after only two timesteps as a spare | 3.7 |
| Shared results | **2,012** | 1,583 to 1,610 | 1,836 to 1,850 | 1,297 | it had not yet | 5.6 |

**With shared results the root still touches 2 GB.** The benchmark, which looks between timesteps, gave 1.99 GB where it gave 2.04. The sampled peak is 20 MB more.
That may be the blocks that it reads back for a newcomer, which on so small a grid are 7 MB a timestep. I did not trace it.
The 16 pieces were not timed on a quiet machine. On this busy one, saves took 2.2 to 3.1 s with them, and 2.2 and 2.55 s without.

I weighed freeing the draft after each save, and the root's touched pages before it. That costs no commit, but every rank would then fault in 64 MB in each save.

## Checks

`tools/fault-campaign --family replays` failed 0 of 1,000 schedules, with 1,448 deaths and 699 moves replayed. No rule of who replays or keeps a copy changed, so no model did.

`tools/replay-campaign --count 12` **failed seed 10**, whose job had not ended after 600 s on a machine with a load of 80. So did `53782fb5` with that seed, soon after.
A rank and its keeper were lost together 36 times in the one and 33 in the other, and the job begins afresh after that. The log has no wrong result.
