# The baseline

The tag `baseline` is commit `19bb3dd`, the first that does the main job on 1,024 processes:

    build/gridcast bench workloads/stratus-forge.toml --scale 10 --timesteps 3

Every run had no wrong result, no split outcome and no link conflict, and relayed nothing. The bound
is 4.73 s, and the aim for this commit was 1.6 times that.

| machine | run | timesteps, as ratios to the bound | CPU s a timestep | missed windows |
| --- | --- | --- | --- | --- |
| idle, 32 virtual cores of an AMD EPYC | 1 | 1.377, 1.359, 1.311 | 173 | 3 |
| | 2 | 1.298, 1.228, 1.240 | 160 | 1 |
| | 3 | 1.304, 1.358, 1.387 | 172 | 3 |
| 32 virtual cores of an Intel Xeon, shared with compilers | 1 | 1.805, 1.179, 1.823 | 86 | 2 |

The median timestep of run 1, by step: broadcast 1.450 (`scatter-collect-overlapped`), scatter 1.029,
gather 1.777, allreduce 1.359 (`row-column`). The largest node held 73 MB. The cores were 85% busy,
and the summary said that the CPU set the time.

Commit `3c191e6`, timed alternately with those three runs, had medians of 1.067, 1.077 and 1.075, a
worst timestep of 1.116, and 122 to 123 CPU seconds.
