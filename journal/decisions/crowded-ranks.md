# Nodes of four ranks, 33 to a core

## The problem

`forecast.toml` on 32x33 at scale 50 took 5.8 to 5.9 s a timestep on real processes, and 5.13 in the simulator. The aims were 5.4 s, and 0.7 of the CPU.

A node then has about 620 packets a timestep. It must write 31 MB to its ranks, add 10 MB, and pass 7.7 MB through its links. At the rates that ten busy cores
reach, that is 4.4 ms, and a bare wake-up for each packet is 5.6 ms more. So the roofline is 10 ms a node. It took 61 on Zen 3, and about 45 on Zen 5.

Counted by thread, the leader had over 80% of that, in 1,100 wake-ups of 37 us. The ranks woke 45 times each. A trace of one leader's wake-ups showed three things:

- It woke its ranks **before** it had set its neighbours' alarms. The ranks took the core, and an outcome's wave stood still for up to 10 ms at one hop.
- All nodes of a core fetched their first megabyte together, and delivered each later one together. That held packets up for 12 ms.
- Each packet cost a block of the shared heap, five allocations and a move for each rank, all in cold memory.

## What was kept

Two builds ran at once, on three Zen 5 cores each, and then on each other's. That is 10x10 with four ranks at scale 50. The machine was busy, and runs in turn differed by 20%.
Each line is against the one above it, and has both pairs.

| change | CPU | a timestep, s |
| --- | --- | --- |
| Neighbours are told before ranks are woken | Not measured in pairs. One run each in turn showed no gain. | |
| Short deliveries go in bundles, whose size differs from node to node | 0.96, 0.95 | 5.06 to 5.03, twice |
| Input is fetched in runs, a call begins with less of it, and ranks' queues are read only once one has rung | 0.96, 0.93 | 5.03 to 5.00; 5.06 to 5.01 |
| Over TCP, an emulated link's early bytes wait for the next wake-up. With it, a stage without moves wakes no rank. | 0.87, 0.79 | 5.05 to 5.05; 5.07 to 5.03 |

The last line is over TCP, and only emulated links have early bytes. None of the changes touches the emulator's rules.

## What was not

| option | CPU, on Zen 5 in pairs | on 32x33, on Zen 3, one run each |
| --- | --- | --- |
| None of these | | 57.3 CPU seconds, 5.69 s |
| Non-temporal stores from 2 kB, not 16 | 1.01, 0.97 | 55.0, 5.69 s |
| With that, `prefetchnta` before the checksum | 1.02, 1.12 | |
| `epoll_pwait2` for the timer | 0.97, 1.05 | 57.3, 5.66 s (with the stores) |
| Timers rounded to 1 ms; to 2 ms | 1.00, 0.99; 1.01, 1.01 | |
| Timers rounded to 0.13 ms | | 64.5, 5.66 s |

I guessed that payloads of 14 kB, just too short for non-temporal stores, were what emptied the caches. They were not. What is left is a flat profile of first touches: a third is the
kernel's switch and `epoll`, a tenth the prefetch, and an eighth the bytes. Only fewer wake-ups would cut it, and the broadcast pays for those in depth.

**Fewer packets down the sum's columns** were not kept either. The real sum loses 0.33 s against the simulator. Rows alone, on 6x33, lost 0.08, and columns, on 32x6, lost 0.26.
Each node handles 64 packets of 1 ms there, which is more than its share of a core. With half as many, 32x6 took 0.55 s in place of 0.63, on a noisy host.
But on 32x33 the sum then took 2.45, 2.49 and 2.42 s, against 2.44 and 2.44, and 0.06 s more in the simulator. Columns that sum from both ends took 0.12 s more in the simulator, and were not run on real processes.

## Where it stands

On an idle 32-core Zen 3, in turn. Each figure is the mean of a run's second and third timesteps. The runs with fewer packets in the columns differ in nothing else.

| 32x33, four ranks, scale 50 | `05d548f0` | `e784e87c` | with those fewer packets | aim |
| --- | --- | --- | --- | --- |
| A timestep, s | 6.05, 5.90, 5.86 | 5.64, 5.65 | 5.69, 5.68, 5.67 | 5.4 |
| Its CPU seconds | 61.9, 61.2, 55.7 | 55.6, 51.7 | 53.7, 52.9, 50.3 | 0.7 of the first |

**Both aims are missed**: the CPU is 0.88 of what it was. About 0.1 s of the gain was there before this work, by [one round for the sum](plans-at-any-scale.md). Against `62125829`, the first three changes took
5.89 and 5.95 s to 5.69, and 64.5 and 73.0 CPU seconds to 57.3. One run had a save, of 2.31 s. With one in four timesteps, their mean is about 6.2 s, so **the job still cannot keep a clock of 6 s**. It needs seven or more timesteps between saves.

The sum still takes 330 ms more than in the simulator, and each other call 55 to 115. At a call's end and the next one's start, a core has to wake 33 leaders and 99 ranks several times each.

The main job at scale 10 has one rank a node, and gains nothing: 5.03 s against 5.06, in one run each. The simulator gives it 4.94.

| in the same runs: medians of three | `05d548f0` | now |
| --- | --- | --- |
| The main job with four ranks: at full size on 2x4 | 4.43 s | 4.43 |
| On 8x8 at scale 30: two dead and a cut; four ports | 4.86; 1.56 s | 4.85; 1.43 |
| Sums on 1x2 with 8 ranks a node, on 8 cores, without emulation: 8 B; 8 MB | 466 us; 18.4 ms | 457; 18.2 |
| With 3 ranks a node | 84 us; 8.2 ms | 91; 8.1 |
| On one node of 12 ranks, on 8 cores: 8 B; 128 B; 2 kB; 8 MB | 240; 240; 243 us; 11.3 ms | 277; **273**; **312**; 10.4 |

Those last short sums may be slower. They were 20 calls each, and the builds differ in much else. With 1,000 calls on a busy machine, builds with and without these changes overlapped, at 150 to 300 us.

## The simulator

One timestep of the full target took 214 CPU seconds with its start. A fifth of that looked avoidable: new pages, each rank's own skewed counts, and each rank's list of absent ranks.
The rest is spread over the nodes' work for each packet, so a fifth of the time would need several threads. Nothing was changed.
