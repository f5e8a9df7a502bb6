# The figures of one commit, `934770fa`

[The manual](../../docs/performance.md) had mixed the figures of [several commits](figures-up-to-9997268f.md). These are the runs behind its new ones. No run was repeated for a better figure.
Each sitting had a fresh, idle virtual machine of 32 EPYC cores. [The target's entry](target.md#the-first-question-a-third-time) has the run on 32 machines, and `results/simulated-934770fa` the simulations' output.

## First sitting: deaths

Zen 3, with each job once, by the commands at the top of `benchmarks/deaths`. No job had a wrong result or a link conflict. Times are in seconds.

| | ten deaths, 32x33 of four ranks, scale 50 | undisturbed | `spares.toml`, scale 32 | undisturbed |
| --- | --- | --- | --- | --- |
| Digests alike | 160 of 160 | | 176 of 176 | |
| Deaths lost | 5.9, 30.5, 18.7, 10.4, 5.4, 30.1, 20.0, 12.0, 4.3, 29.9 | | 14.7, 25.4; the slow node 29.1 | |
| Repairs lost | 8.2 (three together), 8.1, 9.0 (three), 8.3, 7.7 (two) | | 8.1 | |
| The first four timesteps; the last four, without saves | 6.16; 5.95 | 5.95; 5.92 | 5.42; 5.46 | 5.42; 5.39 |
| Saves, which take 2.05 on a link | 2.25, 2.81, 5.77, 5.67, 2.76, 6.13, 5.70, 2.77, 5.37, 2.78 | 2.20 to 2.25 | 2.13, 2.11, 2.39, 2.22, 2.37, 2.23, 8.38, 2.37, 2.25, 5.20, 2.40 | 2.10 to 2.13 |
| Behind the clock at the end | 217 | 19.7 | 71.9 | 1.47 |
| CPU stolen, in percent of each 30 s | 1, 3, 5, 2, then 0 | at most 2 | 0 | 0 |

The saves of over 5 s are those in which ranks moved. These faults come far more often than the target's one in 15 minutes, so their losses add up.

## Second sitting: older versions

The runs took turns, in this order from left to right. A cell has the timesteps in seconds, and then the run's user and system CPU seconds. Under 1% of the CPU was stolen in each.

| at scale 10 | warm-up | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| The main job, `19bb3dd` | 5.93, 5.75, 5.57; 496 + 440 | 5.54, 5.56, 5.72; 480 + 102 | 6.15, 5.80, 5.75; 510 + 113 | 6.25, 6.04, 5.84; 525 + 112 |
| `934770fa` | 5.06, 5.03, 5.03; 233 + 86 | 5.12, 5.02, 5.05; 239 + 89 | 5.12, 5.05, 5.03; 282 + 101 | 5.12, 5.06, 5.04; 272 + 92 |
| `damaged.toml`, `24e4f93` | | 5.53, 5.33, 5.31, 5.30; 378 + 125 | 5.53, 5.36, 5.34, 5.34; 412 + 138 | 5.74, 5.31, 5.36, 5.32; 418 + 136 |
| `934770fa` | | 5.94, 5.58, 5.48, 5.44; 464 + 144 | 6.50, 5.66, 5.62, 5.63; 509 + 158 | 5.93, 5.55, 5.40, 5.44; 436 + 137 |

So **what [the fixes cost a damaged grid](cost-of-the-fixes.md) is not all won back** on real processes. We did not look for the cause.

`benchmarks/figures short tcp` gave no figure: it found its result file empty, and stopped. `f56c4b29` mends that.
Its error pushed the lines of Gridcast and tuned Open MPI on 8x8 out of the kept output before we saw them, so those ran again in the third sitting. Open MPI as shipped took 43.56, 43.52 and 43.50 s.

## Third sitting: the peers and `82ee616`

Zen 3. While the peers ran, 12 CPU seconds were stolen in 700 s. The versions then took turns, and in the first two runs the cores waited 49 and 33 s for the host, and later 7 at most.

| | warm-up | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| The main job's median over its bound, and user and system CPU seconds: `82ee616` | 1.083; 308 + 138 | 1.070; 273 + 100 | 1.072; 275 + 105 | 1.071; 258 + 98 |
| `934770fa` | | 1.076; 289 + 109 | 1.071; 261 + 98 | 1.073; 270 + 96 |
| Four ranks to a core, the median timestep in ms: `82ee616` | 204 | 189 | 184 | 161 |
| `934770fa` | | 183 | 134 | 148 |

The second job is the main one on four cores, with `--grid 4x4 --emulate false --scale 20 --timesteps 4`.

**On 8x8 at 100 Mbit/s the timesteps took 6.92, 4.97 and 5.10 s**, where an earlier version took 4.8 on another machine. We do not know why.

The long calls, in ms: Gridcast's median and range, and then the best peer's median.

| | sum of 16 MB | 64 MB | broadcast of 16 MB | 64 MB |
| --- | --- | --- | --- | --- |
| 1x2 | 4.56 (3.72-4.78); 10.5 | 15.2 (13.8-17.0); 45.3 | 2.17 (1.73-2.95); 3.89 | 6.93 (6.11-15.7); 18.4 |
| 2x2 | 8.68 (8.51-8.76); 19.6 | 29.9 (26.2-31.5); 66.8 | 4.43 (3.95-4.61); 10.2 | 15.8 (14.3-15.9); 41.2 |
| 3x3 | 20.9 (18.3-22.8); 27.8 | 77.1 (65.4-78.2); 111 | 9.65 (9.44-11.3); 13.8 | 40.8 (38.6-42.5); 63.4 |
| 1x2, one core a node | 13.0 (10.4-14.2); 11.0 | 48.7 (39.5-50.3); 51.5 | 6.35 (4.43-6.75); 4.40 | 24.9 (24.5-25.7); 19.8 |
| 2x2, likewise | 27.4 (22.2-28.2); 18.8 | 97.1 (88.9-109); 76.2 | 12.4 (11.5-13.0); 9.80 | 55.5 (49.2-66.5); 42.1 |
| 3x3, likewise | 37.9 (30.0-40.1); 29.0 | 120 (106-124); 112 | 16.7 (16.0-20.3); 12.9 | 59.4 (56.0-60.1); 57.7 |

With one core a node, 2x2 and 3x3 have worse ratios than [`eb9d6f94` had](figures-up-to-9997268f.md#fast-links). The two were not timed in turn.

| grid, ranks a node | sum of 1 MB | 8 MB | 64 MB |
| --- | --- | --- | --- |
| 1x1, 8 | 0.412 (0.379-0.490); 0.917 | 4.17 (4.04-4.64); 9.25 | 34.0 (30.6-34.9); 74.8 |
| 1x1, 24 | 0.769 (0.742-0.884); 2.31 | 8.09 (8.03-9.05); 21.1 | 58.0 (53.0-63.4); 152 |
| 1x2, 4 | | 6.29 (6.24-6.45); 12.7 | 42.8 (41.5-43.0); 98.0 |
| 1x2, 12 | | 10.9 (10.6-11.0); 23.0 | 69.9 (67.4-81.5); 158 |

The 2x2 kernel grid's timesteps took 423 to 433 ms at 10 Gbit/s, and 171 to 181 at 25. The short sums, in microseconds:

| | 8 B | 8 kB | 64 kB | 256 kB | 1 MB |
| --- | --- | --- | --- | --- | --- |
| 1x2 | 48 (32-54); 12.5 | 45 (38-65); 30 | 79 (63-82); 76 | 208 (156-249); 228 | 458 (387-519); 487 |
| 2x2 | 89 (88-109); 32 | 112 (109-126); 40 | 192 (170-198); 150 | 431 (398-456); 488 | 821 (744-932); 1203 |
| 3x3 | 149 (143-172); 55 | 188 (175-216); 78 | 308 (284-333); 271 | 640 (583-704); 695 | 1805 (1656-2230); 1735 |
| 4x4 | 217 (194-230); 77 | 280 (251-289); 163 | 408 (394-450); 287 | 778 (718-845); 778 | 2746 (2613-2957); 2311 |
| 5x5 | 351 (341-370); 98 | 468 (449-539); 220 | 857 (786-862); 391 | 1182 (1140-1203); 1155 | 3532 (3333-3596); 2948 |

`benchmarks/fast-links middle` gave ratios at 64 kB, 256 kB and 1 MB of 1.22, 0.70 and 0.82 on 1x2, and 1.25, 0.91 and 0.95 on 3x3.
The drop-in's one ratio over its benchmark's limit was an allgather of 20 MiB, with 16 ranks on 2x2 over loopback.
An `alltoall` of 1 and 16 MB took 2.40 and 1.48 of Open MPI's time among 8 ranks, and 3.15 and 1.93 among 24.
A rank's part of an exact sum took 1.20 to 1.34 times a plain loop (`build/time-exact-sum`).

## Figures that the manual had until 0.4.0

They are in its words. In the table of sums among many ranks, brackets hold the CPU time over the peer's, and the time over the roofline.

| against | median timestep: then | now | CPU seconds of a run: then | now |
| --- | --- | --- | --- | --- |
| `19bb3dd`, the first version to run it | 5.56 to 6.04 s | 5.05 to 5.06 s | 582 to 637 | 327 to 382 |
| `82ee616`, before spares and checkpoints | 5.06 to 5.07 s | 5.07 to 5.09 s | 357 to 381 | 359 to 399 |

So it is faster than the first, and level with the second. **A damaged grid is 3% slower than it once was.** With 10
dead nodes and 4 cuts (`workloads/damaged.toml`, four timesteps) the median is 1.15 to 1.19 of the bound, where
`24e4f93` takes 1.12 to 1.13. The first timestep took 5.9 to 6.5 s, and missed its window in one run of three.

| what `gridcast bench` ran | aim | result |
| --- | --- | --- |
| The target at `--scale 50`, with three deaths: 16,640 processes on 32 virtual machines of 8 cores | A start in 20 s | 9.5 to 13.2 s |
| | A death loses under 35 s | 7.2, **46.5** and 22.8 s |
| | Timesteps are then within 8% of its healthy ones | 7.24 s without saves. Its first took 8.75, and an undisturbed run's last 6.76. |
| The same on 32x33 and one machine, with the ten deaths and repairs of `benchmarks/deaths` | None loses over 35 s | Deaths lost 4.3 to 30.5 s, and repairs 7.7 to 9.0. |
| `replay.toml --simulate`, with a death at the end of a save: with no computing; with 0.5 s | At most 8 s behind; 10 s | 6.1 s; 8.8 s |
| `replay.toml --grid 32x33 --scale 50`, on one machine of 32 Zen 3 cores: three runs | At most 10 s behind | 7.7 s. Timesteps take 5.6 s before the death and 5.75 after, without saves. |
| `forecast.toml` there, without its fault: three runs | Timesteps of 5.4 s | 5.36 to 5.41 s, without saves |
| `replay.toml` on such a machine, with ten deaths and repairs, one every three timesteps: two runs | None loses over 10 s, and no repair over 3 | 17 deaths lost 3.9 to 6.0 s, and three **10.7 to 13.8**. Repairs lost **6.3 to 17.6**, with their saves. With no fault, that job fell **18 s** behind in 37 timesteps. |
| A repair in that job, simulated on 4x5 | At most 3 s | 2.05 s besides a save that was due anyway, and **4.1 s** with it |
| A simulated day of it on 4x5 at scale 500, with 0.5 s of computing and 96 deaths and repairs (`benchmarks/replays day`) | | At most 19.7 s behind, and over 10 s for 333 s |
| `spares.toml --scale 32`: 1,056 nodes of one rank, on one machine | No fault loses over 30 s | Two deaths lost 14.7 and 25.4 s, a slow node 29.1 and a repair 8.1. |
| | The last timesteps are within 8% of the first | 5.46 s against 5.42 |

On an earlier version, `outages.toml --resume` at full size on such virtual machines went on by itself after a death, a
destroyed machine and a power cut, but **five timesteps then averaged 6.6 to 8.4 s**, where the aim is 6.

| grid | ranks a node | aim | 1 MB | 8 MB | 64 MB |
| --- | --- | --- | --- | --- | --- |
| 1x1 | 8 | 0.6 | 0.45 (0.5; 5.1) | 0.45 (0.5; 3.0) | 0.45 (0.5; 2.7) |
| 1x1 | 24 | 0.6 | 0.33 (0.3; 2.4) | 0.38 (0.4; 2.1) | 0.38 (0.4; 1.9) |
| 1x2 | 4 | 0.65 | | 0.50 (1.2; 5.1) | 0.44 (1.0; 3.1) |
| 1x2 | 12 | 0.65 | | 0.48 (0.6; 2.9) | 0.44 (0.6; 2.4) |

One emulated run of the main job with `--grid 2x3 --ranks-per-node 32 --scale 1` took 1.016 of its bound, where the aim
is 1.06, and 29 CPU seconds a timestep. **An `alltoall` of 1 to 16 MB among a node's 8 or 24 ranks takes 1.5 to 3.2
times Open MPI's time** (`benchmarks/against-peers`).

| | C++ | C | Fortran | Python | drop-in | Open MPI |
| --- | --- | --- | --- | --- | --- | --- |
| `2x2`: 32 B, in us | 89 | 85 | 92 | 108 | 101 | 34 |
| 16 MB, in ms | 8.4 | 8.4 | 9.9 | 9.8 | 8.5 | 20.3 |
| `1x1 --per-node 8`: 64 B, in us | 2 | 2 | 2 | 11 | 23 | 2 |
| 16 MB, in ms | 7.7 | 9.5 | 13.9 | 9.3 | 10.0 | 24.5 |

On an earlier version (`benchmarks/mpi-drop-in`), it halved the times of GPAW and Quantum ESPRESSO on links of 100
Mbit/s, as tuning Open MPI did, and **CP2K, PETSc, LAMMPS, NWChem and FFTW gained nothing**. **It also needed spare
CPU**: with none, long sums took 1.2 to 1.6 of Open MPI's time, or 3.0 with the program's own operation.

Planning the last grid takes a node 77 ms, which is 0.35 of the time in `82ee616` (`build/time-planning`, three runs
each on a busy machine).

- On a virtual machine whose host took CPU away, whole runs on fast links took 2 to 8 times as long, and once 20. Short
  sums then took 4 to 26 ms. No run beside the peers above did so, but their host was calm.
- Over TCP alone, the main job filled 32 cores and took 1.46 of its bound, or 1.76 encrypted (`--transport tcp`).
- At full size on 32 virtual machines (`--hosts`) it missed 2 windows of 200, and many on machines that failed
  `gridcast check`.
- Simulated with a row on each machine (`benchmarks/damaged-machines`), a mesh missed the window by 3%, and 10 dead
  nodes with 4 cuts missed it half of the time.
- `workloads/worn.toml`, which piles up slow links, missed windows on a busy host.
- Of 1,100 simulated calls on odd grids, 6 took over 1.25 of their time in `82ee616`, and the worst 3.5. The mean was
  0.98.
- The worst plan of 8,800 heavily damaged grids took 1.9 s of CPU.
- Simulating 64x64 took 0.56 of the CPU time of `82ee616`, where the aim is 0.4.

| data | bytes sent | simulated, at full size | 1,024 processes on 32 cores, at scale 10 |
| --- | --- | --- | --- |
| A global ocean, of which about half is land | 47% | 0.48 | 0.90 to 0.99 |
| The same, with a sum that is zero but for each rank's own part, as in ROMS | 35% | 0.39 | 0.77 to 0.99 |
| Open sea, with turbulent water and no land | 86% | 0.89 | 1.01 to 1.26 |
| Random bytes, or `compress` off | 100% | 1.02 | 1.07 to 1.20 |

The last column has the medians of three runs of `benchmarks/compression`, on Zen 3 cores whose host was stealing CPU.
**There the cores set the time, and not the links.** With a quiet host the global ocean takes 0.83. Made to compress
always, it took 0.73, and 0.50 to 0.58 as 160 processes on four Zen 5 cores. A save lasts as long as its wettest rank
needs: with open sea, 0.86 of its raw time on 16 processes.

On links that the kernel enforces, `FIELD=boundary.f64 benchmarks/against-open-mpi` sends the global ocean. On 2x2 at 1
Gbit/s and full size, a timestep takes 1.9 s, and 4.2 with `compress` off.

**Where a host steals CPU from a full machine, `auto` has been slower than `off`**, by up to 15% on open sea. The rule
of a quarter, below, is meant to end that. Beside programs that take 15% of each core, open sea now gains 6%, but it has
not been measured under real theft. Links of 10 and 25 Gbit/s lose nothing. The journal
(`journal/decisions/coding-short-of-cpu.md`) has each run.
