# Filling all four links

## The problem

With a card for each neighbour, the main job's bound is 1.18 s and not 4.73. The one-port schedules took 2.9 times that on 4x4.
They keep one link of each node busy, or two.

## The machine is a third kind of forwarding

`ports = 4` could have been a number beside `forwarding`. But with four ports both kinds of forwarding mean the same, so there
are three machines and not four. A third value of the enum reached the planner, the fabric, the bounds and the simulator with no
new parameter. Every far flow is relayed, and nothing is borrowed. In the model of load a node's four ports are one port that is four
times as fast, so all routing that knew of ports went on working, and only had to count links as well.

## One family: trees packed by link

A link's load in a broadcast depends only on which parent its head picks in each tree. So the packing is a choice of parents.

- **Growing all trees from the root at once** was the first idea, and was not built. Half of a node's links face away from the root, so
  trees that spread outward starve them.
- **Origins all over the grid**, each joined to the root by a trunk, make each link a way toward the origin in half of the trees.
  What is left is a matching, solved by chains of swaps. A search that may deepen a tree mends what is left beside holes.

Over 8 draws each of 25 kinds of map, from 1x3 to 64x64 and up to 10% dead, 12 trees from a root met the bound exactly on 24 kinds.
On a 3x40 torus the worst draw was a third over. One packing takes 0.4 ms on 32x32, and 2 ms on 64x64.

For a sum, 31 trees were within 1.02 to 1.05 on all but two kinds: a mesh with 10 dead and 10 cuts (worst 1.30), and 10% dead (1.23).
15 trees were 1.03 to 1.14, since a link carries a whole number of them. So the number is chosen for each map, from 20 to 32.

## What each change gained

A sum of 128 MB on 16x16, simulated, over its bound. The window is in packets for each tree.

| links serve | window | torus | 2 dead |
| --- | --- | --- | --- |
| in the order of arrival | 2 | 1.041 | 1.089 |
| | 4 | 1.064 | 1.124 |
| | 8 | 1.111 | 1.192 |
| the stream that is furthest behind | 2 | 1.035 | 1.069 |
| | 4 | 1.036 | 1.070 |
| | 8 | 1.038 | 1.070 |

I expected larger windows to help. They only let leaves queue more ahead of urgent packets. Ranking the outboxes made the window
irrelevant, and needs none of the timetable that `tree-packing` has. It also made trees cheap: 24 were then no slower than 12, at any size
from 256 kB. On 32x32, packets of 33 kB in place of 19 kB cost the timestep 1.087 against 1.054, before the ranking.

| change | case | before | after |
| --- | --- | --- | --- |
| 24 trees for a sum in place of 12 | its fullest link after a takeover, on 32x32 | 1.50 | 1.33 |
| A sum's edges avoid a spare that has taken over | the same, with spares in a corner | 1.50 | 1.42 |
| Windows of relayed edges a third as large | the sum after 3 takeovers into a corner of 16x16 | 1.74 | 1.65 |
| The grid of homes does not route flows that were laid on the real map | planning a sum with spares, 32x32 | 100 ms | 7 to 17 ms |
| Smaller packets for a halo round a cut | 4 MB sides on 10x10 | 1.65 | 1.84 |
| Those, and windows of 32 packets | the same | 1.65 | 1.09 |
| Windows of a named exchange cover its detours | a skewed fold on 10x10, one node dead | 1.69 | 1.41 |
| No priority for its far trades | the same | 1.41 | 1.29 |
| Partners across the squares of a chessboard | a save on 12x12 homes, in the time of one link | 1 by counting | 0.51 |

The chessboard took 0.63 on 12x11 homes. On 11x11 it took 1.26 and on a mesh 1.18, so those keep the shift.

A wrong guess: an allgather seemed to take 1.9 times its bound on damaged maps, and I blamed the order of its packets. It was waiting for
the slowest row of the step before. With a barrier between them it took 1.15 to 1.18.

## Cuts and takeovers

A node takes in the vector once as its children's sums and once as totals. The sums' trees are fixed, so a node that has lost a link
needs 4/3 of the time, whatever the routes. Totals get trees of their own, laid round the sums' detours, and nearly reach that: 1.33 to 1.39
with up to nine cuts.

Three ranks that move to three spares side by side share eight links, and the nodes round those pass everything on. The fullest link then
carries 1.5 to 1.6. More passes of the search, and other prices, changed nothing. A column of spares does not have the problem.

Not built: combining a node's children somewhere else, in the same order. That could beat 4/3.
