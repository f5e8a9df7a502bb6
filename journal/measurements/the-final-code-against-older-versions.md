# The final code against older versions

Each of two sittings had a fresh, idle virtual machine with 32 Zen 3 EPYC cores and 128 GiB, whose host had other tenants. Both commits were release builds.
They took turns, the older first, three times each and with no warm-up. These are all the runs. None was repeated.

    gridcast bench workloads/stratus-forge.toml --scale 10 --timesteps 3
    sed '/^\[\[fault/,$d' workloads/forecast.toml >f.toml
    gridcast bench f.toml --grid 32x33 --scale 50 --timesteps 3
    gridcast bench --op allreduce --grid 2x2 --emulate false --transport tcp --bytes 8 -n 2000 -w 200
    gridcast bench --op allreduce --grid 2x2 --emulate false --transport tcp --bytes 64M -n 8 -w 2

Every run exited with 0, and had no wrong result. No run of the two workloads had a split outcome, a link conflict or an eviction.
Times are in seconds. A timestep's CPU is the benchmark's own count, a run's is the shell's, and stolen CPU is from `/proc/stat`, over all cores.
Each sitting's first run, which was the older version's, has much more system time. I take that for memory that the machine had never touched, so it is no gain of ours.

## Against `05d548f0`

`b2da4b93` differs from the final code only in `src/client/meeting_rules.cpp`.

| the main job | timesteps | CPU a timestep | a run: wall; user + system | stolen |
| --- | --- | --- | --- | --- |
| `05d548f0` | 5.079, 5.089, 5.090 | 78.8 | 34.9; 271 + 480 | 0.7 |
| `b2da4b93` | 5.137, 5.072, 5.049 | 72.8 | 22.4; 261 + 88 | 1.2 |
| `05d548f0` | 5.068, 5.040, 5.055 | 68.1 | 22.0; 244 + 89 | 0.4 |
| `b2da4b93` | 5.080, 5.040, 5.018 | 67.0 | 22.5; 245 + 85 | 0.2 |
| `05d548f0` | 5.082, 5.029, 5.048 | 69.8 | 22.1; 249 + 91 | 0.4 |
| `b2da4b93` | 5.101, 5.026, 5.010 | 69.5 | 22.5; 251 + 86 | 0.7 |

**The main job is level**, in time and in CPU, and misses its aim of 4.95 s. Its first timestep was 12 to 58 ms slower in each pair.

| `forecast.toml` on 32x33, as 4,224 processes | timesteps | CPU a timestep | a run: wall; user + system | stolen |
| --- | --- | --- | --- | --- |
| `05d548f0` | 6.234, 6.063, 5.994 | 66.0 | 48.2; 301 + 406 | 0.3 |
| `b2da4b93` | 5.593, 5.414, 5.363 | 56.2 | 38.7; 268 + 216 | 0.4 |
| `05d548f0` | 5.997, 5.822, 5.864 | 54.6 | 39.2; 259 + 192 | 0.2 |
| `b2da4b93` | 5.552, 5.387, 5.375 | 56.9 | 39.7; 272 + 213 | 0.4 |
| `05d548f0` | 5.930, 5.845, 5.920 | 58.5 | 39.8; 274 + 207 | 0.5 |
| `b2da4b93` | 5.503, 5.358, 5.367 | 49.6 | 38.0; 243 + 202 | 0.2 |

The median timestep is 9% shorter, and met its aim of 5.4 s in two runs of three. **Its CPU is 0.96 of the older version's, where the aim is 0.7**, and that is within the runs' spread. Three timesteps include no save.
The last sum's digest was alike in all runs of a version. It differs between the two here, and not in the main job, which fits [the sum's new rounding](../decisions/keeping-the-clock.md#the-sum).

| a sum on 2x2 over TCP | `05d548f0` | `b2da4b93` |
| --- | --- | --- |
| 8 B, in us | 76.5, 70.7, 75.0 | 82.3, 82.0, 76.2 |
| In place | 76.2, 71.0, 77.0 | 84.9, 74.1, 75.7 |
| 64 MiB, in ms | 29.1, 30.3, 24.5 | 30.2, 29.3, 25.9 |
| In place | 73.2, 63.4, 70.9 | 64.7, 54.3, 67.4 |

**The short sum was slower in five pairs of six**: its median by 9% out of place, and not at all in place. Three runs cannot settle that, and I did not look for a cause.
The long sum is level, and takes over twice as long in place in both versions. At most 0.06 s were stolen in any of these runs.

## Against `19bb3dd`

That is [the first version to run the main job](baseline.md). `21fb5329` has the final code. This host stole more, up to 1.2% of a run's CPU.

| the main job | timesteps | CPU a timestep | a run: wall; user + system | stolen |
| --- | --- | --- | --- | --- |
| `19bb3dd` | 6.298, 6.128, 6.033 | 168.4 | 36.8; 557 + 502 | 6.1 |
| `21fb5329` | 5.090, 5.025, 5.034 | 79.5 | 22.7; 284 + 97 | 8.1 |
| `19bb3dd` | 6.397, 6.094, 6.324 | 168.6 | 24.7; 550 + 116 | 9.5 |
| `21fb5329` | 5.146, 5.022, 5.048 | 75.6 | 22.6; 270 + 92 | 4.3 |
| `19bb3dd` | 6.202, 6.162, 6.061 | 163.4 | 24.1; 532 + 113 | 2.6 |
| `21fb5329` | 5.093, 5.040, 5.049 | 73.6 | 22.8; 264 + 92 | 1.2 |

The median timestep takes 0.82 of the time, or 1.07 of the bound against 1.30, and 0.45 of the CPU. The first version missed all nine windows, and the final one none.
