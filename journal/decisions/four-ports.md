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

## A second look, at cases that nobody tuned to

`benchmarks/four-ports odd saves` draws one long call of any kind on a small map of any shape. Of 600, the median took 1.01 of its bound, but 98 took over 1.25.
Figures below are simulated, from one run each.

### Deputies

A sum's order fixes who is added to whom, and not where. So a neighbour can add up for a member, which then only sends its input.

| | a cut on 9x10 | 3 takeovers into a corner of 16x16 |
| --- | --- | --- |
| No deputies | 1.36 | 1.60, of 128 MB; the rest of 64 |
| Deputies for both ends of every edge that lost its link | **1.19** | 1.45 |
| With relays served by progress too (below) | | **1.375** |
| The same, but round a moved rank only that rank has one | | 1.45 |

So 4/3 was no bound. Taking a link as full at 1.2, 1.35 or 1.5 times its healthy load gave 1.447, 1.450 and 1.460. Four passes and windows three times as wide gained nothing.
**The price is planning**: the sum of `damaged.toml` takes 16 ms to plan, and took 5. A reduce-scatter has no deputies, and still takes up to 1.47 beside a cut on a mesh.

### Relays wait their turn

**Wrong guess: saves on odd tori were slow for want of good routes.** Ten times the search made them slower. Their routes allowed 0.625 of one link's time, and they took up to 1.08.
Relays always went ahead of a node's own packets. So a stream whose first link relayed much started late, and its second link stood idle meanwhile.
A packet now carries a byte that says how far its stream has come, and a link serves one call's packets by that. Other calls' relays still go first, or a call near its end would wait for one near its start.

| a save, in the time of one link | 7x10 | 7x5 | 13x7 | 4x5 |
| --- | --- | --- | --- | --- |
| Before | 1.15 | 0.92 | 1.03 | 1.29 |
| Partners by two shifts in alternate directions, which need no even side | 1.02 | 0.87 | 1.08 | 0.80 |
| And relays by progress | **0.63** | **0.63** | **0.77** | **0.60** |

The second change alone took a skewed fold on 7x7 with a hole from 1.68 to 1.24, and one on a 3x8 mesh from 1.39 to 1.02.

**A mesh cannot gain.** A checkpoint must outlive any one row, so all of the first row's images leave it, and it has one link out for each. Saves there take 1.00 to 1.03 of that.

### Uneven blocks

Trees started at members that were spread evenly, wherever the owners of their shares were.

| an allgather on | as it was | trees start at the owners | and an owner of several lays trunks |
| --- | --- | --- | --- |
| 13 of the worst drawn cases, Zipf 1, with reduce-scatters | 1.15 to 1.66 | 1.04 to 1.15 | 1.05 to 1.16 |
| 9x8, Zipf 2; Zipf 6 | | 1.25; 3.64 | **1.11; 1.10** |

Even blocks keep their trees, and so their bits.

### Rows round damage

Detours took the other rows' links to be idle, and so did the trial with a cut that chooses between close rivals. A mesh's row therefore took `spanning-tree` or `line`, and doubled a neighbour's load.
With both mended, the 14 worst sums over rows went from 1.32 to 2.43, to 1.18 to 2.16. The last is a mesh four columns wide with four faults.
Deputies made rings worse (1.35 to 1.50), since their totals then had only the broken line to come down by. A row's totals now go back by the detours.

### All-to-alls

| | before | after |
| --- | --- | --- |
| Trees of cheapest routes in place of plain ones, on 9 damaged maps | 1.37 to 1.81 | 1.11 to 1.70 |
| Splitting trades of over twice the mean, on three healthy maps with Zipf 1 | 1.50, 1.27, 1.27 | 1.29, 1.18, **1.36** |

An exchange's bound leaves out damage, so a part of what is left cannot be won. Three sets of prices differed by up to 0.15 either way. The trees cost a search for each member, so grids of over 400 nodes keep plain routes.

### On fresh draws

Of 200 calls from number 1,000 on, 29 were over 5% faster than before and two slower. One was a reduce over a torus's row with a hole, by half: the trial with a cut took the other rows to be as full as that one.
So that allowance is now made on meshes alone. After that, of 148 sums over rows or columns, 27 were faster and four slower, by up to 14%.
**Not mended:** a torus's row with a hole is used as a line, at twice its new bound.

| `benchmarks/four-ports` | before | now | aim |
| --- | --- | --- | --- |
| `torus`; `mesh`; `dead` | 1.04; 1.05; 1.05 | 1.041; 1.045; 1.047 | 1.08; 1.10; 1.10 |
| `light`: median and worst of 20 | 1.19; 1.32 | Only the first three maps: 1.093, 1.095, 1.117 | 1.25; 1.45 |
| 3 takeovers into a corner | 1.30 | **1.128** | 1.25 |
| `all-to-all` | 1.01 | 1.010 | 1.15 |
| `kernel`; the worst of `rings`, once on an idle 32-core machine | 1.10; 1.012 | 1.092; 1.013 | 1.15; 1.06 |

## The drop-in

`benchmarks/mpi-drop-in sweep --ports 4 --set GRIDCAST_THRESHOLD=0` on 4x4 at 1 Gbit/s, once on that machine, as a share of Open MPI's time:

| | 256 KiB | 512 KiB | 1 MiB | 4 MiB | taken from |
| --- | --- | --- | --- | --- | --- |
| Broadcast | 0.25 | 0.17 | 0.23 | 0.13 | 256 KiB |
| Reduce | 0.45 | 0.29 | 0.19 | 0.19 | 512 KiB |
| Allreduce | 0.86 | 0.54 | 0.49 | 0.31 | 1 MiB |
| Reduce-scatter | 0.82 | 0.51 | 0.33 | 0.26 | 1 MiB, and it was 2 |
| Allgather | 0.81 | 0.37 | 0.30 | 0.22 | 1 MiB, and it was never |
| Scatter; gather | 1.60; 1.37 | 0.81; 0.59 | 0.60; 0.40 | 0.51; 0.31 | Never. In their uneven forms only the root knows the length. |

The thresholds leave a margin: with the 16 ranks on 8 cores, an allreduce of 512 KiB took 0.97. Against MPICH, on 2x4, all of these took under 0.75 from 256 KiB on. No larger grid was measured.

## Bounds that hold

A damaged row's relays leave by other rows, so its bound now counts all its nodes' links. A batch's steps overlap, so neither their bounds nor the sum of those hold.
Three things do: any one call's bound, a crossing of the grid for each call in which all wait for all, and all bytes over all ports. Neither is exempt from the check any more.

All simulated rows were then run once at `4def6412`. `light` had a median of 1.094 and a worst of 1.117 over its 20 maps, and the four takeover cases took 1.127 to 1.159. The other rows with an aim were unchanged.
