# Growth, and running for days

![Time, memory, planning and recovery against the number of nodes](growth.png)

`workloads/growth.toml` on real processes, on [8-core virtual machines](../../results/machines/README.md),
one run of each. Time is the median of three healthy timesteps; a node is killed in the fourth.
Planning is one node's CPU for all four steps, measured on a busy 32-core machine.
The results are in `results/growth`, and `benchmarks/plot-growth` draws them.

| nodes | machines | scale | timestep / bound | MB a node beyond its buffers | planning, ms | kill to new map, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 1 | 10 | 1.008 | 11.8 | 0.2 | 13 |
| 64 | 1 | 10 | 1.030 | 11.9 | 0.4 | 27 |
| 256 | 2 | 10 | 1.041 | 12.1 | 0.8 | 72 |
| 1,024 | 8 | 10 | 1.067 | 13.4 | 2.3 | 136 |
| 4,096 | 32 | 10 | 1.263 | 19.8 | 8.8 | 365 |
| 16,384 | 32 | 40 | 2.468 | 44.4 | 37.6 | 2,310 |

Every byte was right at every size, with no link conflict. The last row has 512 processes on each
8-core machine, and spent 1,018 core-seconds a timestep: 4 s of all 256 cores, against a bound of 4.7.
So it says more about the hosts than about the schedules. Its planner also chose `snake` for the
allreduce, which took 5.6 s. 4,096 processes also ran correctly on one busy 32-core machine, at scale 200.

## What would break next

1. **Recovery on shared cores.** It took 2.3 s at 16,384 nodes, near the 3 s after which a silent link
   is dropped. Each doubling of the side has cost 2 to 6 times as much. Beyond this size, with so many
   nodes to a core, raise `suspicion-timeout`.
2. **Whatever each node holds for all nodes.** Memory grows by about 2 kB for each node of the grid,
   and planning by about 2 us. A real node would not notice, but a machine that emulates 512 pays
   512 times: at 65,536 nodes, about 140 MB each.
3. **The limit of 65,536 nodes** in `Shape`.
4. **The launcher's two pipes a process.** A limit of 20,000 open files allows about 9,900 processes
   on a machine, and it says so before it starts. 4,096 that do nothing start and end in 2.9 s.
5. **The launchers' log and the benchmark's result**, which grow with each timestep. A program under
   `gridcast run` publishes only its failures.

Ports would have run out before any of these: every node had a port of its own across the whole
job, which 16,384 nodes could not fit under a firewall's 16,384. Each host now has its own run of them.

## The soak

`tools/soak` runs `workloads/soak.toml`, which is 200,000 collectives on 256 processes, with a random
fault every 5 s, on one 8-core machine. It compares the last quarter of the run with the second.

| run | median node, kB | open files | all state folders, kB | verdict |
| --- | --- | --- | --- | --- |
| first | 2,868 then 2,884 | 42 then 42 | 9,716 then 10,740 | disk grew |
| second | 3,752 then 3,820 | 42 then 42 | 9,177 then 10,943 | disk grew |
| third | 3,664 then 3,748 | 42 then 42 | 8,049 then 8,104 | flat |

Flight recordings were bounded, but took longer than the whole soak to reach their bound. A node kept
those of four incarnations, so my first fix dropped the earlier ones once its own loop of incidents had
come round. That did not help, since 1,024 incidents take most of the run to gather. With 256 as well,
disk use levels off after about 700 s. The check, workload and seed never changed.

The third run was on a slower machine and took 1,782 s, with 450 kills, restarts, pauses and cuts and
481 new maps. No run had a wrong result, a split outcome or a conflict. The launcher of
`gridcast bench` is not held to flatness: it grew from 4,132 to 4,432 kB, as it keeps every timestep's
result. The samples are `results/soak-*.csv`.
