# Figures from the benchmark

[scorecard.md](scorecard.md) has later runs of most of these.

`benchmarks/figures` reproduces these, and `-- --simulate` gives their virtual times. Unless a row
says otherwise, they are from commit `6e96cee` on real processes, on an otherwise idle virtual machine
with 32 cores of an AMD EPYC whose host had other tenants. Ratios are to the bound. Every run exited
with 0: no wrong result, no split outcome, and no conflict except under `naive`. Simulated figures are
from commits of the half hour before.

## The main job

| run | asked | measured |
| --- | --- | --- |
| `--scale 10`, 10 timesteps | p99 1.10 over 300 | 1.167 for the first, then 1.090 to 1.140; simulated 1.042 |
| the same, three runs of 3 timesteps at `3c191e6`, on a quieter host | | 1.106 to 1.116 for the first, then 1.065 to 1.077 |
| the same over TCP, 4 timesteps | | 1.47 to 1.55 |
| CPU seconds a timestep | 60 | 110 (179 over TCP); 59 on 32 cores of an Intel Xeon |
| full size on 4x8 | 1.6, and 2 GB a node | 1.030 in all 4 timesteps, and 612 MB; simulated 1.017 |
| `--scale auto` (200) held to 2 Xeon cores of a busy machine | runs | 2.83, 1.97, 1.98, and the summary blames the CPU |
| `rows-and-columns.toml`, 4 ranks a node | 1.35 | 1.07 to 1.12; simulated 1.015 |

## Contention

`one-broadcast.toml --scale 10`, whose bound is 0.128 s:

| algorithm | real | simulated | ratio, real | flows on a link | `naive` over it |
| --- | --- | --- | --- | --- | --- |
| `naive` | 7.918 s | 7.791 s | 61.9 | 16, with 853,245 conflicts | |
| `tree` | 1.333 s | 1.286 s | 10.4 | 1 | 5.9 |
| `scatter-collect` | 0.409 s | 0.292 s | 3.2 | 1 | 19 |
| `scatter-collect-overlapped` | 0.284 s | 0.162 s | 2.2 | 1 | 28 |

Both trees send the whole message ten times in turn. In `naive`, the rounds along a row put 1, 2, 4,
8 and 16 flows on one link, and those down the columns do the same, so it takes 2 x 31 = 62 message
times against 10. That is the "5 to 10 times" that users expect: it is the price of conflicts alone,
against the best tree. Against the bound, `naive` is 62 times too slow, because a tree also leaves
most ports idle for most of the time.

The simulator is within 10% of real times where the links set them: 1.6% for `naive`, 3.5% for
`tree`, 1.3% at full size on 4x8, and 2 to 9% for the main job after its first timestep. It charges
nothing for CPU, so it is far out where that is the limit, as in the last two rows, which push 1.6 GB
through 32 cores in a fraction of a second.

## Faults

`faults.toml --scale 10`, twice. Costs are against the quickest healthy timestep, 5.28 s and 5.17 s.
Nobody was evicted.

| fault | asked | cost | until every survivor had the new map | simulated cost |
| --- | --- | --- | --- | --- |
| pause of 2 s | 2.5 s | 1.90 s, 2.03 s | no new map | 1.97 s |
| kill | 6 s, and a map in 0.5 s | 1.46 s, 1.49 s | 0.424 s, 0.356 s | 1.08 s |
| silent cut | 6 s | 4.11 s, 4.04 s | 3.28 s, 3.18 s | 3.89 s |
| restart, empty disk | 6 s | 1.14 s, 1.18 s | 0.80 s, 0.80 s | 0.25 s |

The new map after a kill takes 13 ms in the simulator, so nearly all of the real time is the host's,
and the margin to 0.5 s is thin. With a 2 s pause in each collective at full size on 4x8
(`pauses.toml`), no node held more than 25 MB beyond its own buffers; 64 MB were allowed.

## Each collective alone

128 MB at `--scale 10` on 32x32 (a halo has 32 MB a side), one call each after a warm-up. The aim is
1.20. The Xeon was shared with other work, at commit `28c896b`.

| collective | simulated | Xeon | EPYC | in place: Xeon | in place: EPYC |
| --- | --- | --- | --- | --- | --- |
| broadcast | 1.10 | **1.30** | **1.26** | 1.17 | **1.31** |
| scatter | 1.00 | 1.01 | 1.01 | 1.02 | 1.02 |
| gather | 1.02 | 1.04 | 1.04 | 1.03 | 1.04 |
| allgather | 1.00 | 1.10 | **1.42** | 1.09 | **1.38** |
| reduce | 1.13 | 1.19 | **1.69** | 1.19 | **1.61** |
| allreduce | 1.02 | 1.03 | 1.11 | **1.37** | **1.66** |
| reduce_scatter | 1.00 | 1.18 | **1.40** | **2.37** | **2.41** |
| halo | 1.00 | 1.08 | **1.22** | 1.15 | **1.27** |

Every schedule meets the aim on the links. The misses are the host's: these calls move 13 GB through
the ports in a second, with less time than the main job's to spread their packets over.

A sum in place first copies its input into fresh memory, which is 13 GB on one host. We tried asking
for huge pages for that copy. At full size on 4x8 it cut an allreduce in place from 2.31-2.35 s to
2.21-2.24 s, against 2.10 s out of place. But with 1,024 processes on a busy machine a reduce-scatter
in place took 6.3 s and 3.3 s with them, and 1.9 s and 2.4 s without, so it was left out. A rank now keeps
the copy's memory between calls, and a reduce-scatter stands in for its own block instead. That took the
reduce-scatter in place from 2.37 to 1.11 on Xeon. The allreduce's first call still takes 1.32.

## Short collectives

`short-sums.toml --simulate` gives 2.06 for both steps, where 3.25 is allowed. On real processes a sum
took 11.0 ms on the EPYC and 5.5 ms on the Xeon, and a broadcast from a drawn root 21.4 ms and 13.1 ms.
