# Noisy hosts

Only [the second attempt](#the-second-attempt) is in the product. `5e08a48e` has the first. `benchmarks/noisy-host` measured both.

## The problem

At full size, nodes [mostly wait for stalled machines](../measurements/where-the-time-goes.md). A real port is given 4 ms of work, and hosts stop a core for 20.

## A lead that follows lateness

The pacer's lead became twice the node's worst recent lateness, up to 30 ms. It stayed at 4 ms while calls of several communicators overlapped, and until the port's rate had been seen.

A timestep of the main job at scale 10, in seconds, on the kernel's 8x8 torus of 100 Mbit/s, with eight nodes held to each core. Hogs take 20% of each core in bursts of 20 ms.
These are three pairs of runs in turn, each the mean of two timesteps. The machine's own host was noisy: its cores waited for 490 to 560, 270 to 360 and 85 s in the three.

| | `05d548f0` | with the lead and longer pieces |
| --- | --- | --- |
| `bandwidth` given: no hogs | 5.91, 5.49, 5.16 | 5.90, 5.43, 4.98 |
| Hogs | 6.75, 6.55, 5.91 | 5.94, 5.84, 5.44 |
| `bandwidth` guessed: no hogs | 7.54, 5.82, 5.15 | **8.78, 8.40, 5.90** |
| Hogs | 9.57, 8.30, 7.73 | 9.63, 8.05, 6.21 |

On a calm host, the lead by itself took the time beside hogs from 5.91 s to 5.40, which is from 1.19 to 1.09 of the quiet 4.95 (one run each). Four times the credit gave 5.36.

**It was not kept, for two reasons that I have not explained.**

- With the default `bandwidth`, quiet sums were slower in all four comparisons. I guessed that 30 ms at a rate ten times too high lasts 300 ms, and allowed the lead only once the rate had been seen. That did not mend it.
- `BadLink.IsKeptWhereItIsTheOnlyWay/lossy` failed with these changes: the link was rated at 90% and then again at 80%. It passed on a later commit without them, and I did not find which change it is.

Nor did I time how quickly cuts are noticed, or short calls beside long ones on real links.

## Deeper queues in the emulator

The same job with `--forwarding port`, one run each. This gain would be the emulator's, and not the library's.

| | quiet | hogs |
| --- | --- | --- |
| The kernel's links, with the lead | about 4.95 | 5.40 |
| Emulated, making up two packets | 4.86 | 6.60 |
| Emulated, making up the lead | 4.84 | 5.49 |

They are far closer beside hogs, and no closer when quiet, so I made them a setting that was off. Its new test failed by 10 us, which is what its routes' bytes add up to.

## Longer ring pieces

The sum on 32x32, simulated at full size. *Steal* is `--steal 20 --steal-rows 16`, and *machines* the noise of `benchmarks/late-nodes`.

| a piece lasts | *steal* | with deeper queues | *machines* | with deeper queues |
| --- | --- | --- | --- | --- |
| 8 ms, in four rounds | 2.94 | 2.71 | 2.20 | 2.14 |
| 12 ms, in three | 2.94 | 2.54 | 2.20 | |
| 16 ms, in two | 2.80 | 2.28 | 2.41 | 2.42 |

Two rounds lose between machines what they gain where cores stop. Three lose nothing, but gain only with deeper queues. On the kernel's 8x8, pieces of 16 ms gave 5.48 s beside hogs, against 5.40.

## The second attempt

It keeps only the real port's lead (`fabric/lead.hpp`), under narrower rules. The lead is 4 ms or 30, and it is 30 only if all of these hold:

- The node keeps losing over 1% of its time, by coming late for the turns that its pacer gave it. The first attempt reacted to one late wake-up, for a minute.
- `bandwidth` was given, and the port has borne it out. The first attempt's slow sums all had a guessed rate, which is now left as it was. They are still not explained.
- No calls of different communicators overlap, as before.

The main job at scale 10, on the kernel's 6x6 torus of 100 Mbit/s, with six nodes held to each of six Zen 5 cores. Other work kept the machine's other cores busy.
These are three pairs of runs in turn, each the mean of four timesteps beside hogs, or of two or three without.

| seconds | before | with the lead |
| --- | --- | --- |
| No hogs | 4.87, 4.89, 5.08 | 4.90, 5.05, 4.90 |
| Hogs take 20% of each core, in bursts of 20 ms | 5.65, 5.65, 5.69 | 5.32, 5.26, 5.23 |
| Medians, the one over the other | 1.16 | **1.07** |

Each build had one slow quiet run, and those two came one after the other. The sum gains most, from 2.49 s to 2.19. The broadcast goes only from 2.49 to 2.38, probably because a chain's nodes have nothing to send in advance.
This grid is smaller than the first attempt's, where the time before was 1.19. The emulated port is unchanged, so emulated links beside hogs gain nothing.

`BadLink.IsKeptWhereItIsTheOnlyWay/lossy` passes. I did not time how quickly a cut is noticed under the long lead, which holds a hello up by 30 ms at most, or short calls beside long ones on real links.
The first short call that overlaps a long one still waits behind the long lead.

## At a measured rate

The long lead now needs no `bandwidth`: it is enough that the port has carried the guessed rate or more. The bound on what one link may hold at a guessed rate grows with it.
These are timesteps beside the same hogs, with no `bandwidth`, on Zen 3. Both builds ran at once on cores of their own, and then on each other's. Each figure is the median of a run's last four timesteps.

| kernel links | hogs | short lead, s | long lead, s |
| --- | --- | --- | --- |
| 4x4 at 1 Gbit/s and full size, on nine cores | 20% | 7.23, 7.38 | 6.91, 6.80 |
| | none | 5.08, 5.19 | 5.00, 5.12 |
| 6x6 at 100 Mbit/s and scale 10, on six cores | 20% | 5.21, 5.29 | 5.21, 5.24, and **one timestep of 9.78** |
| | none | 4.76, 4.77 | 4.76, 4.76 |

Those nine cores were short of CPU, so the first line is far from the aim of 1.12 times the quiet time. A port that is slower than the guess keeps the short lead.
Its packets are long, and the six that may await acknowledgement already outlast a burst. It gained nothing, and I did not find the cause of its one slow timestep.
