# What the fixes since `b901ad5f` cost

`b901ad5f` and `21df0542` ran in turn, three times each, on an otherwise idle virtual machine with 32 cores of an AMD EPYC.
Each figure is one run's median timestep, from `gridcast bench --json`. The main job had `--scale 10 --timesteps 3`. The others had nine timesteps, `--scale 1 --emulate=false`, and TCP unless they say otherwise.

| workload | `b901ad5f` | `21df0542` |
| --- | --- | --- |
| The main job on 1,024 processes | 5.04, 5.02, 5.05 s | 5.07, 5.02, 5.09 s |
| A sum of 64 MB on 2x2 | 29.9, 27.0, 29.7 ms | 27.0, 29.7, 28.3 ms |
| The same over shared memory | 28.4, 31.4, 28.9 ms | 25.9, 27.7, 28.3 ms |
| The same over TCP, with four ports | 29.9, 29.9, 29.0 ms | 28.8, 30.3, 32.8 ms |
| 2,000 sums of 8 B on 2x2 | 135, 139, 144 ms | 138, 135, 141 ms |
| A sum of 8 MB on 1x2 with 32 ranks a node, over shared memory | 34.6, 32.4, 34.0 ms | 32.1, 32.4, 34.7 ms |
| An all-to-all of 32 MB a rank on 4x4 | 71.9, 71.6, 70.9 ms | 70.2, 65.2, 67.5 ms |
| Eight short sums and a save of 16 MB a rank in memory, on a 3x4 torus with a column of spares | 33.1, 34.1, 32.9 ms | 33.2, 34.1, 32.4 ms |
| There, 100 ms of computing and a save: the longest timestep, with a node killed | 329, 334, 329 ms | 340, 335, 328 ms |

No row is clearly slower. Saves on a mesh or to disk, custom operations and real wires were not timed here, and some fixes do cost time there. Their own entries say how much.

## Again, after the fixes of splits, modules and halves

The method is the same. The main job is of `67de5d29`, and the others of `c984add1`.

| workload | `b901ad5f` | now |
| --- | --- | --- |
| The main job | 5.08, 5.06, 5.03 s | 5.04, 5.03, 5.03 s |
| The sum of 64 MB | 29.8, 27.9, 27.6 ms | 28.7, 29.2, 27.8 ms |
| **2,000 sums of 8 B** | 133, 131, 135 ms | 139, 159, 156 ms |
| 32 ranks a node | 31.2, 32.4, 32.3 ms | 30.4, 31.9, 31.8 ms |
| Eight short sums and a save of 16 MB | 33.2, 32.5, 33.7 ms | 32.7, 32.8, 32.9 ms |
| **The same with a save of 1 kB** | 2.73, 2.80, 2.96 ms | 3.12, 3.18, 2.94 ms |

Short sums take about a sixth longer, by the medians. That was not traced. Each call now asks the loader whether it has new libraries, and those after a save send two more packets.
The all-to-all and the death were not timed again.
