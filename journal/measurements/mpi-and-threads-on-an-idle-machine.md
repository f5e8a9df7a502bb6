# MPI over the grid and the simulator on threads, timed on `a3857bd4`

These ran on fresh, idle machines of 32 cores (virtual, AMD EPYC).

## MPI over the grid

The host stole 0.3% of the CPU in the first table, and 1.1% in the second. MITgcm and ROMS were not run. This commit is from before `b9d7c8af`, which changes when a claimed message is written.

    benchmarks/mpi-over-grid CASE

Each figure is the median of five runs in turn, with their range, in microseconds. A message's is one way of a ping-pong.

| case | size | Open MPI | Gridcast | ratio | aim |
| --- | --- | --- | --- | --- | --- |
| `node` | 240 B | 0.577 (0.261 to 0.664) | 2.14 (1.33 to 2.31) | 3.70 | 4 |
| | 16 kB | 5.52 (4.12 to 7.00) | 6.16 (3.16 to 7.43) | 1.12 | |
| | 1 MB | 106 (96.4 to 129) | 169 (57.3 to 284) | **1.59** | 0.8 |
| `neighbours` | 240 B | 10.7 (9.25 to 12.7) | 21.2 (18.8 to 23.6) | **1.99** | 1.2 |
| | 16 kB | 16.9 (10.2 to 23.7) | 32.0 (28.0 to 42.4) | 1.89 | |
| | 1 MB | 165 (135 to 396) | 311 (282 to 323) | 1.89 | |
| `local-ranks` | 240 B | 8.83 (6.75 to 9.27) | 18.7 (16.0 to 23.2) | 2.12 | |
| | 16 kB | 15.1 (10.4 to 15.6) | 38.6 (37.3 to 39.9) | 2.56 | |
| | 1 MB | 295 (135 to 317) | 528 (427 to 544) | 1.79 | |
| `sums`, on 2x2 | 8 B | 48.6 (45.9 to 53.5) | 106 (82.4 to 127) | 2.17 | |

The ranges within a node are wide, so neither verdict there is firm.

**`relayed` gave no figure.** Its five pairs of runs had not ended at the 85 s that each case was given, while the other four cases took 141 s together. The third sitting shows that five pairs need about that long.
Its last lines warned that ranks 0 and 3, the two that trade, were "slow or hung". The other ranks wait in a barrier meanwhile.
`routers --runs 3` took 14.1 us (13.3 to 14.4) to rank 1 and 17.5 (16.3 to 20.2) to rank 3, so a kernel's router adds about 1.7 us.

### The main job on 8x8 kernel links of 100 Mbit/s

    benchmarks/against-open-mpi 8x8 3 over-grid over-grid over-grid gridcast
    benchmarks/against-open-mpi 8x8 2 shipped

No `bandwidth` was given, and no result was wrong. The runs came in this order, and did not take turns. Times are in seconds, and ratios are to Open MPI's mean of 43.6.

| contender | timesteps | ratios (aim: 0.13) | their broadcasts | their sums | user and system CPU |
| --- | --- | --- | --- | --- | --- |
| Plain MPI under `--mpi` | 6.55, 7.47, 5.03 | **0.150, 0.171**, 0.115 | 3.75, 2.14, 2.15 | 2.17, 4.69, 2.25 | 306, 413 |
| Again | 10.74, 8.57, 5.17 | **0.246, 0.197**, 0.118 | 4.22, 2.14, 2.26 | 5.89, 5.79, 2.25 | 435, 553 |
| Again | 11.34, 8.50, 7.91 | **0.260, 0.195, 0.181** | 4.22, 2.11, 2.24 | 6.46, 5.75, 5.00 | 459, 575 |
| The native API | 9.22, 7.63, 7.26 | 0.212, 0.175, 0.167 | 3.50, 2.21, 2.21 | 5.04, 4.76, 4.42 | 240, 276 |
| Open MPI as shipped | 43.50, 43.69 | | 37.0, 37.0 | 5.80, 6.06 | 382, 2,459 |

**The aim is missed**: the median of the nine timesteps is 0.18. After a run's first broadcast, the gap is all in the sum, which takes either about 2.2 s or 4.4 to 6.5.
The native API's sums were as slow, so the provider does not seem to be the cause. On a busy machine its later timesteps had taken 0.12. This was not traced.

## The target in the simulator

    gridcast bench workloads/forecast.toml --simulate --threads 16

One run, with 0.1% of the CPU stolen. It took **12 minutes 7 s, and misses the aim of 10**. It had been calculated at 8 to 9, and takes about 50 on one thread, which was not run again.
It used 3,770 s of user CPU and 1,836 s of system CPU, so 7.7 cores on average.

It was at most 24.5 s behind, as the manual says, and 22.1 at the end. The median timestep took 1.027 of the bound, and the death lost 25.7 s. There was no wrong result, split outcome or conflict.

## Third sitting: relayed messages

    benchmarks/mpi-over-grid relayed --runs 1

It ran three times, in 17 to 18 s each. These are microseconds from rank 0 to rank 3 of 1x4. Gridcast's go through two relaying nodes, and Open MPI's directly.

| size | Open MPI | Gridcast | ratios |
| --- | --- | --- | --- |
| 240 B | 10.6, 10.6, 8.35 | 39.8, 38.7, 34.0 | 3.76, 3.64, 4.07 |
| 16 kB | 15.8, 15.4, 13.7 | 87.4, 71.8, 73.9 | 5.52, 4.67, 5.38 |
| 1 MB | 316, 279, 165 | 955, 943, 1,000 | 3.02, 3.39, 6.09 |

Against the 21.2 us to a neighbour, which is from another machine, **each relaying node adds about 9 us, and a kernel's router 1.7**. The first run again called the two healthy ranks that trade "slow or hung".
