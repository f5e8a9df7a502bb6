# Simulating on threads

**The problem.** The target took about 50 minutes to simulate, and should take under 10, with the same figures. A timestep on 64x65 has about 20 million wake-ups, and the run has 16 with its redone ones, and four saves.
Ten minutes allow 1.5 us for each. [One thread](thousands-of-nodes.md) needs 1.9 when everything is in the cache, and 5 to 6 when it is not. So no work on one thread could reach it.
That entry dropped threads because they save no CPU time. The aim is now minutes.

All figures are from 32 virtual EPYC cores with a load of 45 to 90, mostly of one run. **No run had idle cores, so the ten minutes are a calculation and not a measurement.**

## The design

[`parallel_wakes.hpp`](../../src/sim/parallel_wakes.hpp) has the four steps. The hard part is that a packet is in its receiver's inbox from the moment of sending, and a node that happens to wake reads it then.
So between neighbours there is no lookahead at all. There is one link's latency for *who wakes*, and that is enough: within a window, the set of due nodes is fixed, and only neighbours need an order.

| option | verdict |
| --- | --- |
| Packets become visible only at the end of a window | On paper. It is simpler, but changes acknowledgements and the order at links, and so the figures. |
| Skipping timesteps that repeat | On paper. Heartbeats drift against the timesteps, so none repeats exactly. |
| Rolling back | On paper. The real node cannot be copied. |
| Stopping the threads when a wake-up first wants a rank | Built first, and **it failed in the first timestep of both targets**. The commit's root tells its rank, which asks the spares for their counts, while other nodes are up to 20 us ahead. |
| **That, and one thread while any control packet but a credit is on its way** | A call's end and a new map are then foreseen. 5.6% of the wake-ups of the target's first timestep and save are on one thread. |

What cannot be foreseen is detected, and ends the run with an error. That happened with `--steal`, since a node that wakes late passes on packets that are overdue. Noise now gets one thread, and so does the end of a pause.

**Who takes which node.** A run of the target's first timestep and save replayed its 26.7 million wake-ups under each rule, with waits for neighbours and for each window's end. All wake-ups counted as equal, and a wait cost nothing itself.

| nodes are dealt out by | 8 threads | 16 | 24 |
| --- | --- | --- | --- |
| **rows** | **6.5** | **10.9** | **13.4** |
| pairs of rows | 5.8 | 8.8 | 9.5 |
| columns | 5.7 | 8.7 | 11.0 |
| staggered runs of eight | 6.0 | 9.4 | 12.3 |
| single nodes | 3.2 | 4.4 | 6.9 |

## Gains, each by itself

| change | measured on | before | after |
| --- | --- | --- | --- |
| Four threads | One timestep on 40x41 of four ranks, in wall seconds, at a load of 45 | 39 | 24, with 71 of CPU |
| The same at a load of 60 | 32x33 | 27 | **44** |
| A call's uneven blocks are drawn once, and not by each rank | Two timesteps on 32x33, in CPU seconds, side by side | 44.4 | 38.9 |
| The working set lists all four ranks' buffers, and four fields that later features read on every wake-up | The same | 38.9 | 34.3 |
| A finished census is not run again for each packet of its exchange | Two saves on 32x33, twice | 17.2; 17.0 | 15.4; 16.4 |
| The same | Two timesteps with saves on 24x25 | 29.5 | **33.0**, which I take for noise |
| Fewer passes over all ranks in each rank, and a heap that is never trimmed | Five timesteps of the target with a 64th of its bytes. Other changes came between the two. | 247 | 239 |
| Threads touch each new gigabyte of the heap together | Not timed. Page faults are 35 to 80 s of a run on this virtual machine. | | |
| **All that serve one thread**, against `039f753c` | One timestep on 64x65 of four ranks, side by side. Every figure of the result was the same. | 162 | **136** |

The census's executions were 14% of the profile of a save on 64x65, where they are colder than on the grids above.

## What stays on one thread

With a 64th of the bytes, five timesteps of the target with their death spent 180 s there, and 265 s with replay. That is the start, the restore, commits, and each rank's passes over all 16,384 ranks.
A further timestep adds 12 to 20 s. The packets of a full run are about 2,100 s on one thread. So **16 idle cores should take 8 to 9 minutes for `forecast.toml`, and 10 to 11 for `replay.toml`**, if the threads lose little to each other's caches.
The next gain would be a restore that does not give each rank a table of all: those tables are most of the memory too.

## Is it exact?

- Every field of the result but CPU time and memory was equal on one thread and on several: for both targets on 8x9 with their deaths, the main job on 32x33 and 40x41, six seeds of `--random-faults`, exchanges, batches, four ports, a mesh without routers, and coded data.
- `sim.SimulationOnThreads` hashes every packet of every node. One of its tests fails without the inbox's order, and they do not pass without the wait for neighbours.
- It was not run under ThreadSanitizer. What nodes share was found by reading: plans, a map's layouts, listeners and halo trades, and the cache of maps. Each has a lock.

## Wrong guesses

- I expected the earlier tuning to have left nothing on one thread. But it was done with one rank a node, and before replay.
- I put the stall at the head of `Execution::run` down to a full working set. It was in other executions, those of the census.
