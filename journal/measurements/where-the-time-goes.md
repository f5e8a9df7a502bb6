# Where the main job's time goes

**The question for many machines:** at full size, which 1,024 nodes cannot have in one machine's memory, does a timestep lose its time
in busy machines, in a long tail, or in waiting? The smallest cluster that holds the job has 32 machines of 8 cores and 32 GB.

## `05d548f0`, at full size on 32 virtual machines

`stratus-forge.toml` at scale 1: 1,024 processes with emulated links, a row on each machine (8 cores of an AMD EPYC, on shared hosts, joined by tunnels).
The machines were taken as dealt. Three runs of ten timesteps, with `--trace on`, read by `benchmarks/where-time-goes`. Every byte was right, no link had a conflict,
and the largest node held 642 MB. [The three runs' tables](../../results/where-time-goes) have each timestep.

**A timestep took 8.33, 7.04 and 7.04 s in the median, and 9.69 s at worst. The limit is 4.73 s**: the bytes that the busiest port must carry in each step, over 1 Gbit/s.
So the medians are 1.5 to 1.8 times the limit, and 28 of 30 timesteps missed their window. No run was made without the trace, so its cost is not known.

The table has the second run, in seconds, as the median of its timesteps. A machine has *finished* once its last byte has left. No call returns until all have, so
returns alone would hide the tail. The shares are of the nodes' time up to the 90%.

| step | limit | half finished | 90% | last | all returned | sending | waiting for its first byte | waiting between bytes | finished, and waiting for others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| broadcast | 2.05 | 2.73 | 2.94 | 3.16 | 3.21 | 74% | 1% | 19% | 7% |
| scatter | 0.51 | 0.48 | 0.51 | 0.52 | 0.56 | 2% | 36% | 24% | 38% |
| gather | 0.13 | 0.08 | 0.16 | 0.19 | 0.29 | 1% | 2% | 3% | 94% |
| allreduce | 2.05 | 2.79 | 2.87 | 2.90 | 2.96 | 72% | 0% | 23% | 5% |

- **Computing** overlaps all of that. A node used 4 to 6% of a core, and the median machine's cores were 22 to 30% busy. Nothing went to **disk**: this job saves nothing.
- *Sending* is while any of a node's links carries data, passing traffic included. The recorder closes gaps of under 1 ms. A scatter and a gather are bound by the root's port, so the other nodes must wait.
- **The tail** is 0.2 to 0.6 s of a broadcast over the three runs, and under 0.2 s of a sum.
- **The last were last because their hosts took their CPU.** In all 30 broadcasts the last machine had lost over a tenth of its cores in that timestep, and in the median 51%.
  The median machine lost 7%, and 6 to 20 of the 32 lost over a tenth. A timestep's time follows the worst machine's loss, with a correlation of 0.72.
  None had more work, and no fault was struck.

**What follows.** Machines are not busy, and the tail is the smaller part. Even the median machine finishes each long step 0.6 to 1.4 s late, although its own late wake-ups cost its worst port
only 0.01 to 0.05 s in a timestep. It waits for a stalled machine elsewhere in its ring. So it is the coordination that must change: a node should have enough queued to outlast another's stall, and
pay for the longest stall and not for their sum. Fewer bytes would give the ports room to catch up. Less CPU for each packet helps only rehearsals on one machine.
