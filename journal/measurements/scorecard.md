# What was asked for, and what was measured

Ratios are to the bound, on 1,024 real processes at scale 10, unless a row says otherwise. **Bold** is a
miss. No run had a wrong result or a split outcome, nor a link conflict except under `naive`.

## A grid that wears out

[slow-links.md](../decisions/slow-links.md) and [measuring-links.md](../decisions/measuring-links.md) have each run. Times are in seconds.

| | asked | `7ce3f8c` | now |
| --- | --- | --- | --- |
| `worn.toml`'s slowest even timestep: `router` | 6, same digests | nearly all missed | 5.70, same digests |
| `port` | 6, same digests | | 5.66, same digests; **6.48** with 16% of the host busy |
| Simulated at full size, one link at 0.05 to 0.95: missed windows; later timesteps, up to 0.8 | 1; 1.03 of the better | up to 7.3 s | 0; 1.001 |
| four lossy links; four at half | 5.1; 5.5 | 7.5 to 8.4; 8.8 | 4.87; 4.93 |
| 8x8 kernel grid, `bandwidth` ten times wrong: the second timestep | within 3% | 10% more | within 1% |
| a slow link; a cut | as with the right one | | within 2%; the same if too low, **5% more** if too high |
| A slow port; a slow machine is named | in two timesteps | only by `bench` | both in the first, on network namespaces. With 16 jobs at once, **3 of 32 also blamed a healthy link or port**, and none of 336 [since](../bugs/slow-port-gets-healthy-ones-blamed.md) |
| No map while healthy | 300; 20 beside compilers; 100 on 64 machines | | All three before the last changes to the detectors, on machines that **failed `check`**. Since then, **on small grids only**: 300 on 8x8, 197 there beside compilers, and 200 on 4 machines. |
| Links that damage 1% of packets, on a starved host | about 90% | | **60 to 70%** |
| Simulated missed windows a day: all failures; slowness alone | | 2.1; 56 | 2.14; 0 |
| Each deletion of a detector or an exemption | fails a test | none did | all do |
| Seeded schedules; real faults | 1,000,000; 5,000 pass | | **20 failed**: one needless eviction, since mended, one slow sum and 18 that need more CPU ([checking.md](checking.md)); 7,000 pass |
| Lines of link health | fewer | 1,455 | **about 2,100** |

## After a lasting fault

[combs.md](../decisions/combs.md), [model-of-load.md](../decisions/model-of-load.md) and [planning-time.md](../decisions/planning-time.md) have each run. These overtake the older figures below for damage and for the planner.

| | asked | `7ce3f8c` | now |
| --- | --- | --- | --- |
| Simulated between machines, in seconds: one dead; one cut | 5.7; 5.5 | 6.57; 5.83 | 5.57; 5.35 |
| two dead in different rows; in one row | 5.9; 6.8 | 6.70; 8.25 | 5.58; 5.88 |
| `damaged.toml`; two rows cut apart; `port` | 7.0; 7.0; 5.9 | 9.82; 9.90; 37 | 6.24; 6.45; 5.55 |
| a mesh | 6.0 | 6.67 | **6.18** |
| 32 machines, none of whose sets passed `check`: one dead node costs | 8% | 43% | 1 to 3% in the calmest set; **up to 28%** in others |
| one cut costs | 8% | | 0 to 8% in a fairly calm set; **up to 33%** in others |
| a machine comes back | one map, 7.5 s | two, 11.2 s | one, 5.3 and 5.7 s |
| 256 machines without routers: a cut; a lost machine | 6 s | 6.1 to 6.5; 5.9 to 6.3 | 5.88; 5.89 |
| `port` and a node on each machine, simulated: one cut; healthy | 1.08; 1.03 | 1.132; 1.009 | 1.078; 1.015 |
| Planning a damaged map | 10 ms | about 2 ms | 1 to 8 ms; with slow links 1 to **17** |
| Choices within 5% of the fastest, on real processes | all | | **113 of 120**, worst 1.14, before the last changes to sums |
| Simulated choices within 10% of the fastest | 99% | | 99.08% of 2,185, the worst 1.29 |
| One host, medians of three alternate runs ([raw](../../results/main-job/7ce3f8c-against-bcdbfb3.txt)): the first timestep; the second | no worse | 1.081; 1.065 | 1.071; 1.071 |
| with one dead node | no worse | 1.114; 1.103 | **1.121**; 1.106 |
| on a mesh | no worse | 1.141; 1.133 | **1.152**; 1.128 |

Runs of one version differ by 1 to 4%, which is more than any of those last differences. But with a dead node the first timestep was the slower in all three pairs.

## The slowest 1%

On an idle virtual machine of 32 Zen 5 cores at `63f0688`, unless a row says otherwise.

| | asked | first version | now |
| --- | --- | --- | --- |
| Main job, one run of 300 timesteps: p99; the first | 1.08; 1.10 | 1.14; 1.11 to 1.17 | 1.073; 1.066. Median 1.060, worst 1.078 ([raw](../../results/main-job)) |
| Its CPU seconds, timed alternately: on Zen 3; with addresses randomized | two thirds | 99; 105 | 65 (0.65); 71 (0.67) ([cpu-per-packet.md](../decisions/cpu-per-packet.md)) |
| the same on Zen 5, in two sets of three pairs | two thirds | 57; 41 | 49 (**0.86**); 34 (**0.82**). The 300 timesteps took 36. |
| the same at full size, on 32 machines | | 382 to 394 | 357 to 360 |
| Full size, `--simulate --late 1ms`: torus; mesh; damaged | 1.06; 1.15; 1.10 | 1.08; 2.04; 1.13 | 1.045; 1.139; 1.093 ([late-nodes.md](../decisions/late-nodes.md)) |
| Alone at 128 MB: broadcast; allreduce; in place and first calls too | 1.18 | 1.2 to 1.3 | 1.13 to 1.16; 1.03 to 1.04 ([raw](../../results/shapes/idle-machine.txt)) |
| the same, reduce | 1.18 | 1.22 to 1.4 | **1.19 to 1.21**, and 1.31 to 1.46 on Zen 3 ([shallow-trees.md](../decisions/shallow-trees.md)) |
| 31x33 and 33x31 meshes, each collective, from a corner | 1.25 | up to 1.3 | at most 1.246. On Zen 3, up to **1.39**. |
| 15x67 mesh | 1.25 | | 26 of 30 calls. Reduces took up to **1.27** (1.75 on Zen 3), and one allgather **1.30**. |
| Full size, 100 timesteps on 32 machines as dealt, at `03e4fe1` | p99 1.15, no missed window | Median 1.31 to 1.36; 83 of 90 missed | Median 1.084, **p99 1.223**, none missed. Two more runs of 50 **missed one each** ([between-machines.md](../decisions/between-machines.md)) |
| its excess over the bound, to the first version's: median; worst | half; half | | 0.23 to 0.37; 0.20, **0.67, 0.61** |
| the same after one machine is lost: the median | 6 s | 6.4 to 8.0 s | 5.41 s |

## Bad links and real wiring

Seconds over a median timestep, on 32 EPYC cores: one run each, [raw](../../results/link-faults).

| | asked | first version | now |
| --- | --- | --- | --- |
| A reset | 0.15, no map | a rerun | 0.01, no map |
| A silent cut, 20 of them | 0.8 | 4.1 | at most 0.52 ([first-timestep.md](../decisions/first-timestep.md)) |
| A heal | 0.3 | | 0.07 to 0.16 |
| One packet in 100 damaged; flapping | 0.8, then 0.3 | reruns | 0.11; 0.45, then 0.17 |
| A link at a tenth of its rate | 2, then 0.3 | never noticed | 0.68, then 0.08 |
| A restart; a 2 s pause | 0.4; 2.2 | 1.1; 2.0 | 0.19; 1.91 |
| A kill | 1.16 | 1.35 | 1.05. A timestep without the node costs 0.10 by itself. |
| 8x8 kernel grid: a reset, a cut, a slow link | 0.15, 0.8, 2 | | 0.01, 0.21 to 0.30, 1.13 to 1.28 in three runs on a busy machine ([judging-links.md](../decisions/judging-links.md)) |
| the same, a heal | 0.3 | | 0.03 to 0.15 after a cut; **0.5 to 0.7** after slowness, as the link waits for its retest |
| Three runs of 100 healthy timesteps, timed alternately | no slower, no map | median 5.056 | 5.070, p99 5.213, no map. The scatter is 20 ms slower. |
| 20 timesteps beside busy compilers | no map | | no map |
| Seeded schedules; real faults | 1,000,000; 5,000 | | None fails, after two fixes and a corrected time limit; 8,100 clean on earlier code ([checking.md](checking.md)) |

At `63f0688` on an idle machine, `link-faults.toml`, `faults.toml` and the kernel grid's reset, cut, heal and slow link
met every aim again ([raw](../../results/link-faults/idle-machine.txt)). The slow link there cost 0.80 s.

Ratios to the bound:

| | asked | first version | now |
| --- | --- | --- | --- |
| `port`, simulated at full size: torus, mesh | 1.02, 1.06 | 1.02, 1.06 | 1.009, 1.050 |
| one dead node; one cut (worst of 8) | 1.12; 1.20 | 1.33; 1.58 | 1.047; 1.132 |
| 1% dead and 10 cuts: median, worst of 20 | 1.26, 1.45 | 1.6 to 3.1 | 1.126, 1.142 |
| 10% dead, median of 11 | 1.8 | 3.7 | 1.144 |
| Rows and columns, one dead node | 2.2 | 6.6 | 2.19 at 32x32; **2.21 at 16x64** ([rows-and-holes.md](../decisions/rows-and-holes.md)) |
| The planner within 10% of the best; its worst | 99%; 1.5 | 92.9%; 5.7 | 99.15%; 1.31 ([choosing.md](../decisions/choosing.md)) |
| 64 and 256 machines with no emulator, at plain TCP's rate | 1.15 | | 1.04 and 1.09 ([real-links.md](real-links.md)) |

# The first version, `20ad715`

What follows was not measured again. The tables above overtake its figures for faults, for rows and
columns, for damage with emulation off, for the main job and for full size, and the weaknesses that go with them.

Two kinds of 32-core virtual machine were used, and the host's CPU often decides. *Xeon* figures are
from commit `50bbcdd` on an idle machine, one run each, and the code has not changed since. *EPYC* figures
are from the earlier commits that the linked pages name: a timestep costs about twice the CPU there.

## Speed

| | asked | Xeon | EPYC | simulated |
| --- | --- | --- | --- | --- |
| Main job, p99 | 1.10, no missed window | 80 timesteps: **1.112** first, then 1.062 to 1.088 | 300 timesteps: **p99 1.143**, median 1.070, none missed | 1.042 |
| the same over TCP | to be shown | 1.104 first, then 1.063 to 1.066 | 1.40 to 1.44 | |
| the same from other roots | 1.20 | 1.114, 1.123 | | 1.042 |
| CPU seconds a timestep | 60 | 47 (75 over TCP) | **76 to 85** | |
| 32x32 mesh, 3 roots | 1.20 | 1.154 to 1.162 | 1.16 | 1.11 |
| Odd tori, 6 shapes | 1.20 | 1.02 to 1.14 | | |
| Odd meshes, 6 shapes | 1.20 | 1.03, 1.17, 1.19, **1.21, 1.22, 1.30** | | at most 1.19 |
| 1% dead and 10 cuts, worst of 20 | 1.25 | 1.198, but see below | 1.244 (3 maps) | 1.111 |
| 10% dead, median | 1.5 | 1.243 (5 maps) | 1.343 (4 maps) | 1.150 |
| Alone at 128 MB: scatter, gather, allreduce, halo | 1.20 | 1.01, 1.03, 1.05, 1.09 | 1.01, 1.04, 1.11, **1.22** | at most 1.02 |
| allgather, reduce-scatter | 1.20 | 1.13, 1.11 | 1.10 to 1.14 | 1.00 |
| broadcast, reduce | 1.20 | 1.17, **1.22** | 1.20 to **1.26**, **1.4** | 1.09, 1.17 |
| in place: broadcast, reduce, allreduce | 1.20 | **1.21, 1.24, 1.32** (a first call) | | |
| 4 ranks a node, rows and columns | 1.35 | 1.04 to 1.08 | 1.07 to 1.12 | 1.015 |
| `short-sums.toml` | 3.25 simulated | a sum 5.8 ms, a broadcast 7.2 ms | a sum 9.3 ms | 2.06 |
| A sum on the 32x32 kernel grid | Open MPI's | | 14.6 to 16.5 ms, against 17.1 | |
| Planning a damaged map | 4.7 ms | 3.5 ms; 4.2 at 10% dead | | |
| Against Open MPI as shipped: 8x8, 16x16, 32x32 | 5 times | 9.1, over 8.4 | **4.6** at 32x32 | |
| Against it hand-tuned: 8x8, 32x32 | within 3%, ahead | 4.80 s against 4.99 | 10.6 s against 15 to 17 | |
| `naive` over `tree` | 4, with 16 flows | | 5.9, with 16 | 6.1 |
| Emulated `naive` against `MPI_Ssend` | 15% | 1% | | |
| Simulator against real, long collectives | 10% | 3% for the main job | 1 to 9%; **40 to 75%** on `one-broadcast.toml` | |
| The cost of observing | 1% | | none seen | |

The rows for other roots, meshes and damage each time a job's *first* timestep, which is its slowest.
Of the 20 damaged placements, 17 took 1.150 to 1.188. Three in a row took 1.61, 1.42 and 1.29 while
other work may have been running, and 1.176, 1.198 and 1.175 when repeated on a machine seen to be idle.
The kernel-grid, planning and emulator rows are from [peers.md](peers.md),
[damaged-grids.md](../decisions/damaged-grids.md) and [figures-measured.md](figures-measured.md), at earlier commits.

The 300 timesteps are three runs of 100 at `b3d275b`, five small commits before the last, timed
alternately with `baseline` on an idle EPYC machine whose host had other tenants:

| run | median | first timestep | maximum | missed windows | `baseline`'s three timesteps before it |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.072 | 1.170 | 1.170 | 0 | 1.342, 1.342, 1.369 |
| 2 | 1.069 | 1.142 | 1.173 | 0 | 1.250, 1.212, 1.241 |
| 3 | 1.070 | 1.125 | 1.125 | 0 | 1.163, 1.143, 1.203 |

Eight of the 300 were over 1.10, where three are allowed. Five were among a run's first four timesteps.
The other three, all in run 2, were not traced. No single run of 300 was made, and most changes were
not timed against their parents three times over.

Pinning processes to cores is the default on an idle machine, and is a trade. On Xeon it cut the CPU from
64 s to 48, and slowed timesteps from 1.078, 1.060, 1.057 to 1.114, 1.073, 1.075. On EPYC it helped both.

## Faults

| | asked | measured |
| --- | --- | --- |
| Cost of a pause, kill, cut, restart | 2.5, 6, 6, 6 s | 1.94, 1.26, 3.95, 0.97 s on Xeon; nobody evicted |
| A new map after a kill | 0.5 s | 0.22 s on Xeon, 0.36 and 0.42 on EPYC |
| Memory with pauses, 4x8 at full size | 64 MB beyond the buffers | 25 MB |
| Seeded schedules; real faults | 100,000; 1,000 | No failure in either, on the final code too: [checking.md](checking.md) |
| Spin; planted bugs | holds; 4 caught | Holds on 3 and 4 nodes; 9 of 9 caught |
| Fuzzing | 10 million inputs | Done for the wire parsers; 922,000 for a whole node |

## Size

| | asked | measured |
| --- | --- | --- |
| Full size on 4x8 | 1.6, and 2 GB a node | 1.030, and 612 MB |
| Full size on 32 machines, 100 timesteps | p99 1.15, no missed window | Median 1.09 and 1.12; **p99 1.78 and 1.65; 7 and 23 missed**. Holds at 4x32. The machines' network stalls by itself: [full-size.md](full-size.md) |
| 4,096 processes | correct | Correct, at 1.26. So were 16,384. |
| 128x128 simulated at full size | 1.25, in 10 minutes | 1.180, in 478 and 571 s on a busy machine |
| Soak of 200,000 collectives | flat | Flat on the third run, after two fixes to disk use |
| MPI drop-in on the 8x8 kernel grid | 5 times | 9.0 |
| The drop-in under GPAW; Quantum ESPRESSO | 1.5 times | 2.1; 2.3, as hand-tuned Open MPI does |
| Programs that cannot gain from it | 1.03 | 0.87 to 1.02 in the longest series, but **PETSc over shared memory 1.04**, which is stale now that [long sums are taken there](../bugs/bits-differ-with-the-machines.md). The host against itself: 0.96 to 1.04 ([mpi.md](../../docs/mpi.md)) |
| Each collective through it, on an idle 8x8 | 1.10 | Taken: at most 0.93. Passed on: median 1.00, but **31 of 500 cases over**, as with the host against itself. **Up to 3.0** on an overloaded machine |
| A message to a rank that waits in it | 2 | 1.2 to 1.6 on 4x4; 1.9 and **2.2** on 8x8 under Open MPI |

## Weak, missing or untested

Speed:

- The first timestep is 2 to 9% slower than the rest: every node plans, in cold memory.
- Rows and columns around dead nodes relay, at 2 to 11 times their bound. A broadcast from the middle of
  a mesh's row takes twice it. With emulation off, damage costs 1.4 to 4 times.
- Very heavy damage (a fifth of the nodes, with cuts) can cost a sum 6 times its bound.
- Short collectives are slower than Open MPI's on grids of 16x16 and less.
- At full size, a timestep with a whole row gone misses its window.
- Tall grids sum along columns first, against the order that was decided, and so send far more between
  machines. `tree` is never the cheapest short schedule: `spanning-tree` is chosen instead.

Behaviour:

- Naming a late rank is best effort if it calls before a delayed recovery reaches it. By reading, a rank
  that called in time and was then paused might be named.
- A long pause inside a job's very last collective leaves that node alone, and `bench` calls it a hang.
- A stopped node leader blocks its node's other ranks, in `test()` too. A stopped local rank blocks its
  node during a custom reduction.
- Deadlines or mismatches that come faster than a long collective runs will starve it
  (since [mended](../decisions/repeated-failures.md)).
- A lost machine's nodes are listed as `evicted`, and a killed rank's counts for that timestep are lost.
- One hang of real processes was never explained. It probably mixed two builds, which now refuse each
  other.
- The MPI drop-in leaves nonblocking collectives to the host. Fortran and
  Python have no custom operations. Slow links are found only under emulation.

Not tested: a trace in Perfetto itself (only its structure); Slurm, `mpirun`, real wiring, the drop-in,
`status` and `story` across machines; IPv6; a kernel that refuses cross-memory attach.
The faults on 32 machines predate the last few fixes.
In the code, `Standing`, `Ledger`, `Group` and `Report` each name different things in different
layers.
