# Long collectives where passing a packet on spends the port

## The problem

With `forwarding = port`, the snake's way round a hole is relayed through ports that are already
full. The main job took 1.33 of its bound with one dead node, 1.58 with one cut, 1.6 to 3.1 with 10 of
each, and 3.7 with 10% dead. The window is 1.27.

Counting says that this is the schedule's fault. Every node takes in n, so the mean port sends n, and
on a chessboard with one square gone 511 nodes feed 512. Only a sum that crosses a cut must relay,
since its order may not change.

Figures are ratios to the bound. Unless they say otherwise, they are simulated on a 32x32 torus.

## The designs

| design | verdict |
| --- | --- |
| The snake, with each leg split six ways | There already, and still selectable. A leg carries the whole vector, so a hole costs 1.33 at best, and holes near each other add up. |
| Rings of neighbours that take in the hole's row | On paper only. A ring of neighbours has as many black nodes as white, so one death leaves a node out, and each further one needs a new case. |
| **`tree-packing`**: many shallow spanning trees, each with a share | Built. It relays nothing round holes, on any connected map. |
| `row-column`, with a cut link's bytes relayed three ways | Built. A cut costs the sum 1.33. |
| **`row-column-halves`**: half along the rows first, half along the columns first | Built. The same speed when healthy, and a cut costs 1.20. |

A sum's algorithm is chosen blind to cuts, so the healthy map's choice is also the cut map's. An
allreduce of 128 MB, with packets that were then about twice today's:

| | healthy | one cut | one on the mesh's edge | waking up to 1 ms late |
| --- | --- | --- | --- | --- |
| torus, `row-column` | 1.006 | 1.332 | | 1.026 |
| torus, **`row-column-halves`** | 1.006 | 1.204 | | 1.024 |
| mesh, `row-column` | 1.057 | 1.555 | 1.886 | |
| mesh, `snake` | 1.066 | 1.356 | 1.669 | |
| mesh, **`tree-packing`** | 1.083 | 1.135 | 1.247 | |

Trees would take a cut on a torus more cheaply still (1.157 against 1.230 on 8x8), but cost 2 to 4% on
every healthy timestep at 32x32. So with `port`, **half of a long sum on a healthy torus goes along the
columns first**. `algorithms = allreduce=row-column` keeps it all rows first.

With one dead node, 64 MB, and then with two dead and a cut:

| | reduce | allgather | reduce-scatter |
| --- | --- | --- | --- |
| `snake` | 1.65, 1.67 | 1.43, 1.44 | 1.41, 1.52 |
| `tree-packing` | 1.13, 1.37 | 1.16, 1.16 | 1.23, 1.46 |

## Laying the trees

A share costs a port one unit for each of the node's links in that tree, whichever way it flows. So one
routine serves all five collectives: even out the nodes' degrees, summed over the trees. A root is just
a node that should be a leaf.

A prototype gave the busiest port of a broadcast with 16 trees, as the median and worst of 15 maps.
A tree grows breadth first, but makes a detour of some hops to spare a node each link beyond its due.

| | 1 dead | 10 dead, 10 cuts | 10% dead | depth, 1 dead |
| --- | --- | --- | --- | --- |
| detours of 0 hops, and no swaps afterwards (medians) | 2.06 | 1.94 | 2.25 | |
| 4 hops, and no swaps (medians) | 1.06 | 1.12 | 1.31 | |
| 0 hops, and swaps | 1.06, 1.13 | 1.06, 1.50 | 1.69, 2.06 | 60 |
| 1 hop | 1.00, 1.06 | 1.06, 1.19 | 1.38, 1.56 | 60 |
| **4 hops** | 1.00, 1.06 | 1.06, 1.06 | 1.25, 1.38 | 68 |
| 8 hops | 1.00, 1.06 | 1.06, 1.06 | 1.25, 1.38 | 78 |
| 4, with every tree grown from the root | 1.31, 1.31 | 1.31, 1.38 | 1.38, 1.50 | 41 |
| 4, with every tree grown from the idlest node | 1.00, 1.06 | 1.06, 1.19 | 1.31, 1.50 | 68 |
| 4, and every tree grown a second time | 1.00, 1.06 | 1.06, 1.06 | 1.25, 1.38 | 68 |
| 4, with 32 trees | 1.00, 1.03 | 1.03, 1.06 | 1.16, 1.28 | 68 |

I had expected to reweight and regrow many times. Once is enough, given the swaps, and it takes 0.8 ms.
What matters is where the trees start. Grown from the root, they all fork beside it.

In simulation 16, 24 and 32 trees gave a broadcast 1.097, 1.085 and 1.095, and 1.139, 1.150 and 1.176
when late. So large grids have 16. Up to 256 members, where trees are cheap and shallow, there are 32.

Evening out the links as well took the busiest from 15 shares of 32 to 12 or 13. The timestep's
busiest ports with 10 dead and 10 cuts went from a median of 1.109 to 1.095, but their worst from 1.122
to 1.136 or more, and 10% dead got worse. It is not in.

## A sum needs a timetable

As in [damaged-grids.md](damaged-grids.md), leaves that wait for nobody crowd out urgent packets. The
snake paces them by the clock, which needs the true bandwidth. Here a node takes its trees in one fixed
order instead, a few packets' time ahead of its parent. One dead node, and packets of 64 KiB:

| | allreduce, 96 MB | 1 ms late | reduce, 128 MB | 1 ms late |
| --- | --- | --- | --- | --- |
| a free lane for each tree, windows of 8 | 1.089 | 1.106 | | |
| windows of 2 | 1.055 | 1.076 | 1.305 | 1.368 |
| **timetable, 10 slots a hop** | 1.038 | 1.072 | 1.210 | 1.268 |
| 16 slots | 1.048 | 1.085 | 1.271 | 1.329 |
| 24 slots | 1.064 | 1.092 | 1.384 | 1.440 |
| 10 slots, with the totals in the timetable too | 1.041 | 1.075 | | |

At 16 MB, 3 slots took 1.29 and 6 took 1.13, against 1.10. I first forgot that a relay is several hops.
An 18x18 sum with two cuts took 1.39, and 1.70 when late. Counting a cut as five hops gave 1.15 and
1.27, and larger windows for it gave nothing. That changes no bit: the timetable orders only a node's
trees among themselves. With 10 cuts, free lanes do about as well (1.21 to 1.34, against 1.19 to 1.29).

## Two things that went wrong

**A wrong sum.** The rootless trees and those rooted at node 0 shared a key in `PlanContext::layout`. Each
plan alone passed the verifier. The engine's tests, which run many collectives on one planner, caught
a reduce that left three quarters of its output unwritten. It had not been merged.

**Healthy links were dropped as slow.** On the 8x8 kernel grid one dead node took 6 to 9.7 s, where the
simulator said 4.9. I blamed TCP's queues, and tried windows, packet sizes and timetables to no effect.
Then the kernel's counters showed the root sending a third more than the vector. A port now feeds four
links at once, so a speed test's train got any part of the rate by chance, and seven links were
convicted in two timesteps.

| | broadcast | allreduce | links dropped |
| --- | --- | --- | --- |
| as it was | 1.25 to 1.85 | 1.3 to 2.9 | up to 7 |
| a train counts together with the data beside it | 1.15 to 1.31 | 1.16 to 1.23 | 1 in 7 timesteps |
| **and suspicion lapses when the port is at full rate** | 1.13 to 1.23 | 1.04 to 1.11 | none in 9 |
| no trains at all | 1.10 to 1.16 | 1.04 to 1.05 | |

The host was overloaded throughout. A link at a tenth of its rate is still convicted, and costs 2.0 s.

## Where it stands

The main job at full size from a random root. [results/port](../../results/port) has every case.

| map | before | aim | median, worst (maps) |
| --- | --- | --- | --- |
| torus | 1.02 | 1.02 | 1.009 (1) |
| mesh | 1.06 | 1.06 | 1.048, 1.048 (2) |
| one dead node | 1.33 | 1.12 | 1.028, 1.047 (5) |
| one cut | 1.58 | 1.20 | 1.116, 1.120 (5) |
| 10 dead, 10 cuts | 1.6 to 3.1 | 1.26, worst 1.45 | 1.126, 1.142 (20) |
| 10% dead | 3.7 | median 1.8 | 1.141, 1.670 (20) |
| 10 cuts | | | 1.178 (1) |
| a mesh with one cut | | | 1.089 (1) |
| odd shapes, tori and meshes | | | 1.025, 1.066 (12) |
| dead rows, blocks and ends; halves joined by one link | | | 1.094, 1.499 (6) |

On 100 maps of each kind, the busiest ports alone allow at worst 1.028 with one dead node, 1.102 with
one cut and 1.190 with 10 of each. That last map simulates at 1.209. The worst map with 10% dead has a
node that is the only way to two dead ends, so no broadcast can beat 2.

On the 8x8 kernel grid, the slowest of three timesteps on three maps each, on a busy host:

| | before | now | simulated |
| --- | --- | --- | --- |
| healthy | 1.02 | 1.03 to 1.04 | 1.02 |
| one dead node | 2.9 | 1.05 to 1.08, or 5.1 s | 1.03 |
| one cut | 1.6 | 1.15 to 1.20, or 5.6 s | 1.09 to 1.15 |

One node plans the four collectives in 3.2 ms with one dead node, 4.5 with 10 of each, and 4.2 with 10%
dead (worst of 10: 6.8).

**What is left.** A collective that is under way when a link is cut keeps its channels, so the link's
bytes take one way round and not three. The rest of a broadcast on `fences` then runs at about half
speed: on 8x8, cuts early in it cost their timestep 1.4 to 2.1 s. Later collectives are planned afresh.
[going-on.md](going-on.md) has the cure that `fences` got since.
