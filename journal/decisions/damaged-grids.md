# Damaged grids, meshes and odd shapes

One ring through all survivors is conflict-free on any map, and too deep. A broadcast waits for a
thousand stages. An allreduce has no such wait, but has only 12.5 kB in flight a node: with 1% dead it
took 1.03 of the bound on a virtual clock, and **2.79** once nodes woke up to 0.3 ms late.

Figures are ratios to the bound on 32x32 at scale 10. Unless they say otherwise, they come from the
real engine on a virtual clock, with 16 KiB packets, on one torus with 10 dead nodes and 10 cuts.

## Which layout

| option | verdict |
| --- | --- |
| Two combs: half the vector east along each row, half west | On paper only. It takes every row's links both ways, so one hole or cut has no detour. |
| Equal rings cut from one order, joined node to node | On paper only. The rings drift apart at each hole, and the joins need ever longer routes. |
| Many spanning trees between neighbours | On paper only. It borrows nothing, but a cut in a sum must be relayed, since no link is idle. |
| **Rings, and a track across them for each share** | Built. No port is overloaded by more than one share, by construction, so damage costs only depth. |

The rings need no search. Every node of a band two rows high is on its outside, and a walk round an
outline takes each link once each way. The tracks take one pass.

The first version was one ring, and a node could start one jump. A model of 1 + 1/shares +
depth/1,300 showed where that fails, and what it gains to let a node also use the time that it is
spared by whatever lands just ahead. Medians of 20 maps or roots:

| map | one share a jump | as many as fit, of 32 | of 64 |
| --- | --- | --- | --- |
| 1% dead | 1.126 | 1.117 | 1.110 |
| 10% dead | 1.179 | 1.163 | 1.163 |
| a dead 12x12 block | 1.182 | 1.151 | 1.151 |
| 8x128 mesh | 1.232 | 1.150 | 1.145 |
| 4x256 mesh | 1.425 | 1.244 | 1.238 |

Simulated, 64 shares took the allreduce from 1.061 to 1.039 and the broadcast from 1.105 to 1.117, for
twice the lanes. I kept 32.

## A reduction is not a broadcast backwards

I expected the two to cost the same. The broadcast took 1.13 and the reduce **1.83**. Every rib begins
at a node that waits for nobody, so all ports were full from the start, and a track's packet queued
for a whole round at each stage.

| cure | reduce | allreduce |
| --- | --- | --- |
| none | 1.83 | 1.42 |
| hold the totals back until most sums are in | | 1.42 |
| serve the lane in the earliest round first | 1.44 | 1.22 |
| **pace the lanes that wait for nobody** (`Lane::pace`) | 1.28 | 1.19 |
| both of the last two | 1.28 | 1.19 |
| pace, and hold the totals back for less long | | 1.16 |

Priority cannot help much, since a port takes on three packets before it has sent one. It went again.
A pace at the busiest port's rate beat one share faster or slower (1.245 against 1.317 and 1.275).

## One ring or many

What was left of the allreduce was the single ring's two ends, where all tracks meet. Closed rings
have no ends, and on a torus their ribs are half as long.

| map | broadcast: one ring | stacked | allreduce: one ring | stacked |
| --- | --- | --- | --- | --- |
| 1 dead, 1 cut | 1.121 | 1.101 | 1.082 | 1.077 |
| 10 dead, 10 cuts | 1.124 | 1.105 | 1.094 | 1.078 |
| 5% dead | 1.150 | 1.122 | 1.130 | 1.129 |
| 10% dead | 1.181 | 1.193 | 1.154 | 1.364 |
| healthy mesh | 1.135 | 1.113 | 1.185 | 1.117 |

The one ring here already spreads its origins along a row, which did more than I expected (1.16 to
1.09). Both are kept, and the cost model chooses. Stacked rings do better still if totals are not held
back (1.063, and 1.090 on the mesh). One ring does worse (1.37 against 1.21 on a mesh with 10% dead).
Merging the rings of broken bands moved the model's median by 0.004 at most, so it is not in.

Ranking the shares by depth, to send the deepest first, lost to simply sending the last share first
(1.146 against 1.132). That one rides furthest, so all tracks then leave the first row together.

On a mesh the snake's allreduce ties with `row-column` (1.103 and 1.104). With two cuts it stays there,
and `row-column` takes 1.70. A sum may not change its algorithm for a cut, so meshes always take the
snake.

Allgather and reduce-scatter I had meant to leave to the one ring. They took 3.9 and 2.4, because its
depth-first walk has legs of hundreds of hops. On the snake they take 1.22 and 1.23.

## Cuts under a fixed order

A relayed ring doubles a sum's time. Maps on which that happened:

| router | torus, 10 dead and 10 cuts | mesh, the same | torus, 50 and 50 |
| --- | --- | --- | --- |
| negotiated, rings before tracks | 3 of 500 | 13 of 200 | 22 of 100 |
| a ring that a relay displaces may negotiate again | 1 of 500 | 2 of 200 | 16 of 100 |
| the same, with stacked rings | 4 of 2,000 | 4 of 200 | 32 of 100 |
| **and forwarders** | **0 of 2,000** | **0 of 200** | **4 of 100** |

All the failures that I drew were dead ends made by a cut, which both a ring and a track must enter.
One cut at a mesh's corner is enough. Now the ring's sender takes the track's bytes in with its own.
Letting tracks negotiate as well found no more routes for rings, and took 4.2 ms at worst instead of 1.7.

## Without borrowing

With emulation off, a leg around a hole is relayed, and its relays carry the vector twice. Splitting
each leg into six flows that take different ways brings one dead node to 1.38 on the busiest port. At
1% dead the ways cross, and it is 1.5 to 2.3. Rings of neighbours alone cannot do it: the grid is
a chessboard, and deaths leave its colours unequal. The many trees above can:
[ports-without-routers.md](ports-without-routers.md).

## On real processes

The virtual clock has no CPU, and 32 cores do. On an idle AMD machine a damaged timestep costs about
107 of the 150 CPU seconds that there are, and 134 with 10% dead, where a byte makes 1.3 hops a stage.
I expected larger packets to help, and they barely do: the cost is mostly in the bytes. Three timesteps
in turn, on one map of each kind:

| | 10 dead, 10 cuts | the same on a mesh | 10% dead |
| --- | --- | --- | --- |
| as planned | 1.23 1.14 1.20 | 1.36 1.29 1.33 | 1.37 1.40 1.31 |
| packets 1.4 times as large | 1.24 1.17 1.19 | 1.32 1.27 1.28 | 1.33 1.28 1.29 |
| 1.9 times | 1.26 1.22 1.20 | 1.36 1.33 1.28 | 1.38 1.34 1.36 |
| windows as large as memory allows | 1.26 1.24 1.18 | 1.38 1.25 1.24 | 1.46 1.41 1.31 |

The first timestep is the slowest, since every node plans and first touches its windows. An
allreduce's sums at full pace pile up once the totals share the ports: a node grew to 46 MB against 38.
They now go at 1.4 times that period, which costs one or two percent of a simulated allreduce.

## Where it stands

The main job at scale 10 from a random root, by `benchmarks/damaged-grids`. The real figures are the
slower of two timesteps on that AMD machine, where the healthy torus then took 1.12 to 1.13. They were
taken before the sums were slowed, and on fewer maps than the aim names.

| grid | aim | simulated: median, worst (maps) | real processes |
| --- | --- | --- | --- |
| 32x32 mesh | 1.20 | 1.109, 1.110 (6) | 1.160, 1.156 |
| odd shapes, tori and meshes | 1.20 | 1.062, 1.190 (12) | |
| 1 dead, 1 cut | | 1.072, 1.075 (2) | 1.159, 1.177 |
| 10 dead, 10 cuts | worst 1.25 | 1.106, 1.111 (20) | 1.232, 1.197, 1.244 |
| the same on a mesh | | 1.117, 1.136 (6) | 1.310, 1.277, 1.343 |
| 10% dead | median 1.5 | 1.150, 1.206 (6) | 1.343, 1.342, 1.412, 1.329 |
| dead rows, blocks and ends; halves joined by one link | | 1.135, 1.198 (6) | |

On a machine that other work kept overloaded, the first timestep of 17 maps with 10 dead and 10 cuts
had a median of 1.20 and a worst of 1.33, and five were over 1.25. So that aim is not yet shown.

The worst odd shape is an 8x128 mesh, whose length alone is 128 stages. A 4x256 mesh broadcasts at
1.27 and sums at 1.37. Holding its totals back did not help.

One node plans the four collectives in 3.1 ms with 1% dead (worst of 20: 3.5), and 3.4 ms with 10%
(4.2). The latter was 5.1 (6.1) until snakes along the columns were no longer tried on every map, which
cost the map of dead ends 0.02.

## Odd meshes, one collective alone

At 128 MB and scale 10, simulated, a 15x67 mesh broadcast at up to 1.24 and reduced at up to 1.30. From
its middle only 15 shares can leave the first ring, and the snake was offered 8 or 16. With 15 on offer
those roots take 1.20 and 1.23. A reduce on a single ring also proved slower than its depth says. Charging
it half as much again took a corner from 1.28 to 1.20, and a 5x100 mesh from 1.43 to 1.20. On six maps with
10% dead it gained 0.03 on four and lost as much on two. Two of nine roots, both in the odd last column,
still take 1.29. Mirroring the rings for them only moved that to another root.

I also built combs: a tree for each column, with ribs both ways along every row. They are about half as
deep and borrow nothing, but load each port 1 + 2/k times, and packets from both sides meet at every port.

| on time, and up to 1 ms late | broadcast: as it was | combs | reduce: as it was | combs |
| --- | --- | --- | --- | --- |
| 32x32 torus | 1.10, 1.19 | 1.16, 1.22 | 1.18, 1.27 | 1.25, 1.33 |
| 31x33 mesh, from the middle | 1.18, 1.35 | 1.19, 1.26 | 1.20, 1.38 | 1.30, 1.37 |
| 15x67 mesh, from a corner | 1.19, 1.37 | 1.19, 1.34 | 1.28, 1.54 | 1.28, 1.45 |

They win only on meshes whose nodes are late, and leave a sum no idle link for a cut, so they are not in.
Packed trees, on the torus and on 15x67, won only for that last reduce when late (1.45). With late nodes,
broadcast and reduce miss their aims: 1.18 on the torus, and 1.25 on these meshes, where they take up to
1.44 and 1.52. The collectives without a root take 1.20 at most (`results/rows-and-columns/odd-meshes.txt`).
