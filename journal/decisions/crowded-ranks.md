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
