# The main job at full size

`stratus-forge.toml` at scale 1: 1,024 processes, a row on each of 32
[virtual machines](../../results/machines/README.md) of 8 cores and 32 GB. The bound is 4.73 s.

This page is about the first version. [between-machines.md](../decisions/between-machines.md) has what was done since.

**It is right, fits and has a good median, but misses the tail that was asked for** (a p99 within 1.15
and no missed window). The largest grid that held it is 4x32, on 4 machines. Each row is 100
timesteps, with every byte right, no link conflict and at most 617 MB a node:

| grid | machines | median / bound | p99 | worst | missed windows |
| --- | --- | --- | --- | --- | --- |
| 2x32 | 2 | 1.023 | 1.078 | 1.092 | 0 |
| 4x32 | 4 | 1.029 | 1.107 | 1.128 | 0 |
| 8x32 | 8 | 1.045 | 1.395 | 1.397 | 4 |
| 16x32 | 16 | 1.072 | 1.581 | 1.664 | 7 |
| 32x32, first run | 32 | 1.092 | 1.780 | 2.186 | 7 |
| 32x32, second run | 32 | 1.123 | 1.647 | 1.746 | 23 |

In the first run's worst timestep, links were dropped and came back, with nobody evicted.

I have not explained why the second run missed more windows. Plain TCP stalled about as often as before
(48 times in 45 s, against 41). But two of the machines differed, the code was newer, and only the first
run had the quick retransmission described below. To settle that, alternate the two on one set of
machines, with whole timesteps: my comparison had only broadcasts, and only 14 of each.

## How it got there

| what | timestep, s | what I learned |
| --- | --- | --- |
| 4x32 on 4 machines | 7.6 to 8.9 | Plain TCP got only 67 MB/s into one machine with BBR, the kernel's choice, and 111 with CUBIC. |
| the same with CUBIC | 6.0 to 6.6 | Links now ask for CUBIC. I take BBR's pacing of bursts to be the cause. |
| 3x32, without that machine | median 4.87 | Its round trips were 1.3 to 1.5 ms, against 0.8 among the others. |
| 32x32, the machines as dealt | median 8.6 | The same machine. A job is as slow as its slowest, hence `tools/probe-machines`. |
| with it replaced | median 9.8, then 12 to 13 | Another machine was losing 2.4 of its 8 cores to its host. |
| without that one | 5.7 to 6.1 | The allreduce took 2.6 to 2.9 s, against 2.05. Leaving out four more, which lost many segments, changed little. |
| columns lag by 6 rounds, not 3 | 5.1 to 5.4 | The allreduce took 2.10 to 2.39 s. |

The allreduce's columns cross a machine at every hop, 62 times there and back, and its rows could
wait only three rounds for them. Six rounds need windows of 18 packets, which just fit
in a node's 16 MB, and cost nothing in the simulator (4x8, 8x8 and 16x16, within 0.3%). Summing each
column from both ends to the middle halves the hops, and was as good (2.12 to 2.15 s), but cost up to
5% on 4x8 in the simulator. I kept the ring.

## What sets the tail

The broadcast. Its rows have no spare port time, so a stall anywhere is never made up. In slow
timesteps, the two machines of one pair showed hundreds of retransmission timeouts in the same second,
mostly with no CPU stolen. I tried all that a sender can do, on 14 broadcasts each (bound 2.05 s):

| change | median, s | worst two, s |
| --- | --- | --- |
| none | 2.35 | 2.66, 2.66 |
| retransmit after 12 ms, not 200 | 2.32 | 2.54, 3.22 |
| that, and column windows of 64 packets, not 8 | 2.37 | 2.60, 4.80 |
| that, with windows of 128 and packets of 40 kB, not 101 | 2.33 | 2.88, 3.08 |
| retransmit after 40 ms, and windows of 64 | 2.35 | 2.59, 2.68 |
| packets of 25 kB | 2.40 | 3.03, 3.21 |
| packets of 30 kB, paced at 16 MB/s a link | 2.29 | 2.39, 2.53 |
| the same at 8 MB/s, with windows of 32 | 2.30 | 3.04, 3.33 |
| packets of 30 kB and windows of 32, with BBR | 2.31 | 2.42, 2.74 |

None stands out from the noise. I was sure of the quick retransmission, shipped it, and took it out
again: it had the worst tail of all. Pacing at 16 MB/s looks best, but would slow the scatter,
which needs 62 MB/s on one link.

**The machines stall without Gridcast.** `tools/probe-machines` sent an even 125 MB/s round the same
ring in 32 plain TCP streams. In 45 s there were 41 stalls of 0.2 to 0.47 s, on 20 of the 32 pairs:
about two for every broadcast. Sending half each way round, as the broadcast now does, still gave 26,
of up to 0.71 s. A p99 of 1.15 leaves about 0.5 s for the worst stall in 100 timesteps.

## Faults

One run of 46 timesteps at full size, with each fault struck from outside. All bytes were right, with
no conflict, and `check-history` found no breach in the 289 collectives of the 1,024 ranks' histories.
(The replaced machine's earlier lines were lost with it.) A healthy timestep took about 5.3 s.

| fault | timesteps, s | cost |
| --- | --- | --- |
| A machine paused for 2 s | 7.3 | 2.0 s. No new map and no failure. |
| A machine loses power | 5.6, then 7.5 and 6.6 on 992 nodes | 0.3 s. It fell in the short gather, and neighbours saw resets at once. |
| It returns, 18 s later | 8.2 | 2.9 s. Its 32 nodes came in over 7 maps, failing 6 calls. |
| Two machines cut off for 15 s | 13.5 | 8.2 s: the timeout, then the allreduce again on 960 nodes. |
| That heals | 9.2 | 3.9 s. The 64 evicted nodes rejoined by themselves. |
| Split 16 to 16 for 10 s, then healed | 22.6 | 7.3 s beyond the split itself. Nobody evicted and no failure. |
| A machine destroyed | 12.0, then 6.4 to 8.0 on 992 nodes | 6.7 s: it fell silent, so the timeout ran. |
| Its replacement, with an empty disk | 13.2 | 7.9 s, with 4 maps and 3 failed calls. |

The same faults at the same times, on later code, again gave no breach (297 collectives) and the same
last digest. The timesteps that they struck took 7.1 (pause), 8.9 (power loss), 10.7 (return), 16.0 and
7.0 (cut off and healed), 18.0 (split), 11.9 (destroyed) and 12.4 s (replaced). Healthy ones were slower
too, at 5.3 to 7.1 s.

With a whole row gone, timesteps miss the 6 s window.
