# Plans at any scale

## The problem

At scale 50 the main job's sum on 32x32 took 2.33 s in the simulator, and 2.06 at full size. A column's share was 3.9 packets and a
ring's piece at most 3, so it fell into two rounds. One round of the rows then had to hide 62 hops of the columns, and could not.

## What was tried

The sum on 32x33 at scale 50, in seconds. Real figures are of one run each, with four ranks a node on 32 idle cores.

| | simulated | real | CPU seconds of a timestep |
| --- | --- | --- | --- |
| Two rounds | 2.33 | 2.64 | 69 |
| Two rounds, with the columns' packets cut in 2, 3 or 4 | 2.33, 2.17, 2.18 | | |
| **One round of four packets** | 2.10 | 2.56 | 71 |
| One round of three; of two, with a broadcast's packets of 20 kB in place of 14 | 2.12; 2.16 | 2.60 (with deeper emulated queues); 2.63 | 60; 48 |

I expected small packets in the columns to let two rounds win, since the rows would never stand idle. They do not: at each hop a column's
packet waits behind a row's. So the planner now counts the packets' time for which ports stand idle either way, and takes one round
if that is less (`with_fewest_idle_packets`). It needs routers, 16 rows, and a share of at most eight packets.

**The real gain is less than half of the simulated one.** Timesteps took 6.04 and 5.97 s before, and 5.81 and 5.93 after, in one run each. That is
within the 5.8 to 6.2 s that earlier runs spread over. The aim of 5.4 is missed, and I did not find where the real sum's other 0.45 s goes.

| the simulated sum | `05d548f0` | one round |
| --- | --- | --- |
| 32x32 at scale 32; 50 | 2.29; 2.33 | 2.08; 2.10 |
| Those with two cuts | 2.27; 2.36 | 2.09; 2.11 |
| Scale 32 with `--late 1ms` | 2.31 | 2.30 |
| 48x48 at scale 20; 24x24 at scale 50 | 2.29; 2.24 | 2.09; 2.23 |
| **16x16 at scale 200** | 2.28 | **2.31** |

Nineteen other cases stayed within 0.4%: scales of 1 to 200, a dead node, a mesh, no routers, four ports and 25 Gbit/s. All were run with the other changes of `5e08a48e` in place.

## Larger packets for nodes of several ranks: not kept

The last row of the first table suggested doubling a packet's toll for four ranks on a crowded host (`5e08a48e`). Run in turn with `05d548f0`, timesteps took 6.03 to 6.05 s in two runs,
against 5.93 and 5.98 in one, and 67 CPU seconds against 77. The host was noisy, and the other three runs were cut off by my time limit. The simulated broadcast went from 2.34 s to 2.47.
So it saved CPU and no time, and the broadcast of 2.48 s that I had first seen did not come again.
