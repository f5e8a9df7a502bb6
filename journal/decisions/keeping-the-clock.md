# Keeping the clock on 32x33

## The problem

`replay.toml` on 32x33 at scale 50 took 5.9 to 6.4 s a timestep on real processes, and 5.2 simulated, so it made up no save and no death. [Earlier work](crowded-ranks.md) had blamed the CPU for each packet.
All figures are from virtual machines of 32 Zen 3 cores that ran nothing else. The same job cost 60 CPU seconds a timestep on some of them, and over 100 on others.

This time every rank noted when it entered and left each call, and every node when it sent its first and last packet. In a timestep of 5.83 s, the cores were idle for two thirds of the two long calls.

| ms | real | simulated | where the difference went |
| --- | --- | --- | --- |
| Broadcast | 2,470 | 2,360 | Each of 47 hops adds its worst late wake-up, of about 2.5 ms. |
| Scatter | 570 | 526 | A core takes 35 ms to wake its 132 ranks and take their calls. |
| Gather | 226 | 153 | That again, with 4,096 counts for each rank, and a new plan. |
| The sum, until the last node's first packet | 190 | | **Digests**: 87 ms of each core, and then the first fetch. |
| The rest of the sum | 2,390 | 2,130 | **The last row ended 350 ms after the first.** |
| `begin_timestep()` without a save, in later runs | 60 to 70 | | One more waking of all ranks. |

So `replay.toml` is slower than `forecast.toml` by its digests and by `begin_timestep()`. Listening costs 0.03 s in each long call, simulated. The benchmark makes and checks its inputs outside the timed part.

## The sum

Its columns send packets of 1 ms, and its rows of 8. Once a column has its totals, its nodes send them along the rows. A neighbouring column that was a little late then shared each receiving port with those,
packet for packet, and ran at a ninth of its rate. In the simulator no column is late, unless it is told `--late`.

Now a node sends no total until the next node's column has passed. It learns that from a word which that node reads only then, so the verifier proves it like any other plan.

| each line adds to those above | simulated, s | with `--late 2ms` | real: last first packet to last packet, s | a real timestep, s |
| --- | --- | --- | --- | --- |
| Before | 2.13 | 2.42 | 2.39 | 6.00, 5.86 |
| **Waiting for the next column** | 2.13 | 2.33 | 2.16 | 5.72, 5.62 |
| Columns sum from both ends, to the same row | 2.13 | 2.28 | 2.15 | |
| In packets of 2 ms | 2.16 | 2.30 | 2.15, with a tenth less of the leader's CPU | |

Real figures are of one run each. The last two lines gain nothing that a quiet host shows. They are kept for the hops that a noisy one charges for, and for the CPU. They change the rounding of a sum that has one round and 16 rows or more.
Eleven other sums were simulated against `039f753c`. Six gained up to 15%, and three stayed the same. One lost 1.1%, and one with three cuts lost 3.7%.

## The broadcast

| toll for a packet | packet | the real broadcast, s | a leader's CPU in it, ms |
| --- | --- | --- | --- |
| Whole | 14 kB | 2.52, 2.50 | 24 |
| **Half** | 10 kB | 2.46, 2.40 | 29 |
| A quarter | 7 kB | 2.40, 2.37 | 35 |

A quarter would fill the cores of the slower hosts. At scale 10 half the toll gained nothing and cost 13 CPU seconds, so it applies only to packets that last over 4 ms.

## What failed

None of these is in the history. Each was a few lines.

| option | measured |
| --- | --- |
| A last round of half-size packets, to drain the pipeline sooner | Simulated, 1.143 of the bound became 1.149. The last column starts 31 packets late, and a full port never catches up. |
| That, dealt against the ring or in strides of 3 or 15 | 1.155 to 1.161. I had calculated 1.10, for rings without queues. |
| `forked-chains`, which is shallower | 2.46 and 2.49 s, against 2.40 to 2.46. No gain at scale 10 either, raw or coded. |
| Ranks under `SCHED_IDLE`, and leaders under `SCHED_BATCH` | The outcome's wave took 10 ms in place of 100, but the last rank returned no sooner. |
| Non-temporal stores from 4 kB | 5.61 and 5.59 s, which is no change. |

## Where that left it

`039f753c` and `520874cd` in turn, three times. The later one also [saves less often](timed-saves.md), and that accounts for much of the last line. Times leave out saves, the first timestep and the one with the death.

| 32x33, four ranks, scale 50 | `039f753c` | `520874cd` | aim |
| --- | --- | --- | --- |
| `forecast.toml` less its fault: a timestep, s | 5.64 to 5.78 | 5.36 to 5.41 | 5.4 |
| Its CPU seconds | 52 to 61 | 51 to 60 | 0.7 of `05d548f0`'s: **missed**, and no nearer than the 0.88 it was |
| `replay.toml`: a timestep before the death, s | 5.74 to 6.08 | 5.53 to 5.66 | |
| After it | 5.95 to 6.29 | 5.67 to 5.94 | |
| The death lost, s | 5.05, 4.81, 5.06 | 5.27, 4.99, 4.93 | |
| Most behind in its 14 timesteps, s | 17.8, 19.5, 20.4 | 7.69, 7.65, 7.71 | 10 |

No run had a wrong result or a conflict. Each was furthest behind at its end, just after its last `save()`, so **no run was long enough to catch up**.
The main job at scale 10 is unchanged, at 5.02 to 5.05 s, and misses its 4.95.

A wake-up still costs about 40 us. Single loads in the kernel's way in and out take 0.5 to 0.8 us, which I take for misses of the nested page tables. I found nothing there that [had not been tried](cpu-per-packet.md).

## A long run

An undisturbed run of 37 timesteps had [fallen 18 s behind](../measurements/ten-deaths-and-repairs.md). It did not come again: on another idle machine the same code took 5.59 s a timestep, and was at most 2.7 s behind in ten.
That machine spent 58 CPU seconds on a timestep. The other spent 115 to 125 in the runs that followed, so I took **half the cores as a stand-in for it**. Each rank noted the time and its CPU at every call, under `perf`.

| ms, from the first rank's return to the first rank's next | simulated | 32 cores | 16 cores |
| --- | --- | --- | --- |
| Broadcast | 2,360 | 2,398 | 2,555 |
| Scatter | 526 | 552 | 587 |
| Gather | 153 | 211 | 255 |
| Sum | 2,130 | 2,358 | 2,474 |
| `begin_timestep()`, until the last rank's return | | 58 | 116 |
| A timestep, s | 5.17 | 5.57 | **6.01** |

The cores are a third busy on average, but all are full for 40 to 130 ms wherever one call ends and the next begins. So what a timestep takes over the simulator's 5.17 s is in proportion to the CPU: 0.4 s, and 0.84 with half of it.
At half, there is no slack left, and no save is ever made up. That fits the 18 s, which are three saves of 2.4 s and 0.3 s in each timestep. It is a reading, since that machine could not be had again.

### Digests

Before the sum, every rank read its input for the digest: 11 GB, at the rate of the machine's memory. That was the longest of those bursts.

| way | why, or why not |
| --- | --- |
| The rank hashes just after it has posted its call | Its first moves would wait for that, and 99 such ranks share a core. Not built. |
| A thread of low priority does | It would read the program's buffer while the rank may be exiting, and beside hogs the commit would wait for it. Not built. |
| The rank hashes in slices while it waits | It cannot know how long the call will be. Not built. |
| **The moves that read the input hash each block that they touch** | No wake-up is added, and the block is in the cache. The checksum is a sum over blocks of 16 kB, so their order is free. |

The node then completes the digest, and is not prepared until it has. `replay.pml` has that rule, and finds the bug of leaving it out: the keeper dies, a verdict commits the call, and the survivor has no digest to give its next keeper.
It applies to a built-in allreduce of over 64 kB on a node of several ranks. A sum in place or in a batch, a buffer of the library's, and every other call still hash first. Only real processes take the new way, so no simulated campaign covers it.
Twelve real runs of 4x5 with three ranks a node each had a cut and two deaths at random moments of such sums. All 24 deaths were replayed, with the calm run's bits.

The two ways took turns from timestep to timestep of one run:

| | hashed first | with the moves |
| --- | --- | --- |
| A timestep on 32 cores, s | 5.60, 5.56, 5.58, 5.56 | **5.53, 5.46, 5.46** |
| Its sum, ms; its CPU seconds (medians) | 2,358; 59.8 | 2,248; 57.2 |
| A timestep on 16 cores, s | 6.04, 6.01, 5.92 | 5.98, 5.87 |
| Its sum, ms | 2,474 | 2,315 |

With no digests at all the sum had taken 2,251 ms, so they now cost no time. A timestep of `replay.toml` takes 5.48 s against `forecast.toml`'s 5.39. That is **1.7%** for listening, digests and `begin_timestep()` together, where it was 4%.

### The smaller bursts

| lead | of each core, ms | what was done |
| --- | --- | --- |
| Encoding, checking and decoding 4,096 counts in each rank | 6, in the scatter and again in the gather | One pass over local variables. By itself, warm, encoding takes 3.7 us where it took 11, and decoding 5 for 6. Beside the noise of a timestep, that did not show. |
| The gather's new plan | 18 | Nothing. Flows that step over the spares are routed anew for each set of sizes. Keeping those routes would gain under 0.2%. |
| `begin_timestep()` | 47 | Nothing. It is 0.16 ms for each rank and 1 ms for each leader, in a flat profile of wake-ups. |

### The run

`gridcast bench workloads/replay.toml --grid 32x33 --scale 50 --no-faults --timesteps 37`, once, on an idle machine. It made ten saves, and was **at most 3.1 s behind**, just after its last.
Timesteps took 5.45 to 5.58 s, and 7.59 to 7.96 with a save, and 61 CPU seconds. There was no wrong result and no conflict.

The lag before each save crept from 0.65 s to 1.45. The benchmark counts from the first rank's start to the last rank's end, but tells the library each rank's own times, which are some 30 ms shorter.
So the library probably took itself to be on time, and spent that slack on saves. I did not confirm that.

**A host with half this CPU still has only 0.02 to 0.13 s of slack**, and would need 17 timesteps or more to make up a save.

## The CPU, and scale 10: out of reach

The aim for `forecast.toml` is 0.7 of about 60 CPU seconds, which is 42. It takes 51.5 on the same kind of host. The broadcast has 27.7 of those and the sum 19.2, for about 620 packets a node.
The bytes and a bare wake-up for each packet would be 10 s, but a real wake-up is 40 to 50 us, and no function but the prefetch has over a tenth of it. So the 9.5 s must come from fewer packets.
That is two fifths of the broadcast's, whose packets would grow from 10 kB to 17. Each of its 47 hops would take 2.8 ms more, which is 0.13 s, and the timestep would miss its 5.4. **One aim or the other can be met.**

| tried | measured | |
| --- | --- | --- |
| No prefetch on waking, which is a tenth of the profile | 63, 64, 63 CPU seconds, against 64, 60, 55 in turn | The misses only move. |
| `forked-chains` for the broadcast | 5.36 s and 50.3 CPU seconds, in one run. The run before it had 5.39 and 60, and one on another machine 5.36 and 51.5. | Beside the sum's CPU, the broadcast's was a tenth less. That would be 0.84, and one run cannot show it. |
| At scale 10, timers rounded to 0.07 ms in place of 0.5 | 5.03, 5.04, 5.08, 5.01 s, against 5.06, 5.01, 5.02, 5.04 in turn | No gain, for 91 CPU seconds in place of 76. |

At scale 10 the calls take 2,244, 517, 158 and 2,105 ms. With no CPU and no lateness at all, the simulator needs 4.94 s, so the aim of 4.95 leaves 10 ms for 1,024 processes on 32 cores. Their returns from each of the four calls are spread over that much.
Only a shallower broadcast could make room, and [those that were tried](first-timestep.md#where-the-rest-goes) gained nothing on real processes.

## Planning on 64x65

`time-planning workloads/replay.toml scale=50 taken-over=404` gives 23 ms a node after a takeover, of which 11 are the broadcast's and 7 the sum's. Routing is two fifths of that, and choosing the listeners' places a fifth.
A node with a core of its own would not notice. With 16 to a core it is 0.4 s of the first timestep on each new map. Nothing was changed.
