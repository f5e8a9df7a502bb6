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

**Not built: a digest that follows its call.** With digests left out, for the measurement alone, the sum took 0.11 s less. They read 11 GB at the rate of the machine's memory, so they can only be hidden, not quickened.
The rank would post its call, and send the digest at some time during it. That changes when a node is prepared, so it needs the Spin model first.

## Where it stands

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
