# Rows and columns around holes

Figures are ratios to the bound, simulated on 32x32 with all rows running at once, for 16 MB at full
size. `benchmarks/rows-and-columns` makes them, and `results/rows-and-columns/` has every run.

## Where the time went

A row cannot borrow links, so on either machine its way round a hole is relayed, through the ports of
rows that are busy with the same collective. `gridcast plan --over rows` adds up all rows' ports, and
showed three things:

- The cost model took relays' ports for idle, so the broken row chose a ring. A ring crosses the hole
  twice, and its way back is relayed along the whole row. That was the allgather's 4.2, and its 23 at
  64 kB, where the long leg waits for credit.
- The whole vector crossed in one flow, and doubled three neighbours' load.
- On a mesh every root sends the vector both ways. A crossing beside the root went through the next
  row's root, and made that three times.

## The floor on a mesh is 2

Let all R rows broadcast from column j, which is not at an edge. Each row's vector must leave that
column eastward, and also westward. Without borrowing, whatever leaves a node passes its port. So R
ports send 2R vectors, and one takes 2 n/B, however the rows help each other. A reduce is the same with
bytes received.

If the hole is in column j, its row has its root on one side, and must cross once more. Then R - 1 ports
send 2R - 1 vectors, which is 2 + 1/(R - 1). That is above 2.2 for five rows or fewer: 2.33 on 4x4,
where `line` takes 2.34, and 3 on 2x32, where it takes 3.04.

## Options

With the hole at (16,18) of a mesh:

| design | broadcast from an end | from beside the hole | reduce there | allreduce | allgather |
| --- | --- | --- | --- | --- | --- |
| as it was | 2.09 | 3.08 | 3.14 | 2.19 | 4.16 |
| a line that crosses once, in one flow | 2.12 | 3.08 | 3.07 | 1.62 | 1.73 |
| in two flows | 1.61 | 2.58 | 2.57 | 1.61 | 1.69 |
| in six or twelve, as if all other ports were equally busy | 1.49 | 2.41 | 2.40 | 1.47 | 1.56 |
| **the same, knowing the roots' column** | 1.49 | 2.16 | 2.16 | 1.47 | 1.56 |

Three more stayed on paper:

| option | why not |
| --- | --- |
| A lease on a row's own links | It would take a mesh's 2 to 1, but only with routers, and a broken row must still relay. It needs an order among overlapping borrowers. |
| Split the flow in the engine, for every algorithm | Packets would pass each other, and resending relies on their order. |
| A tree for each part, crossing from further and further back | It would load no port with more than one part. But a sum may not change its trees for a cut, and near a corner there is nowhere further back. |

On a torus, a row with one hole is still a line, and most collectives cross nothing (1.01 to 1.17). A
broadcast from the middle of that line takes 2.1. Crossing the hole instead takes 1.5, so both are
costed.

The guess about other rows holds for `split_rows`, whose ranks are columns. If each row has a root of
its own, a relay may meet one, which then carries up to a whole vector more.

## What counting ports did not show

With every port at 2.09 or less, a reduce still took 2.70.

| cure | worst reduce |
| --- | --- |
| none | 2.70 |
| pace the sums that cross the hole, and widen the roots' windows | 3.01 |
| **pace them, and keep the root's backlog in a local flow** | 2.17 |

A port serves relayed packets first. Sums rushed into the empty windows beyond the hole, the relays' own
row stood still meanwhile, and its root could never make that up. I then gave roots wide windows, to
keep them busy with the other side. But a wide window queues at the root's port, and relayed packets
wait behind it.

A broadcast's root serves its deeper side first, which took a root next to the row's end from 2.14 to
2.03. Routing's fourth power sent flows 30 hops to spare ports that were half idle, and still put four
of twelve through one root. An exponential put one through each. The larger packets that other long
collectives take for the sake of late nodes cost up to 0.07 here, and so the aim. `line` does without
them where a root works twice.

## Where it stands

The worst of the roots and holes that were tried, which include corners and edges:

| | broadcast | reduce | scatter, gather | allreduce | allgather | reduce-scatter |
| --- | --- | --- | --- | --- | --- | --- |
| mesh, one dead: before | 3.91 | 3.22 | 2.10 | 2.20 | 4.53 | 4.56 |
| now, `router` | 2.17 | 2.17 | 2.02 | 1.70 | 2.08 | 2.05 |
| now, `port` | 2.13 | 2.13 | 2.02 | 1.65 | 2.07 | 2.05 |
| torus, one dead: before | 2.11 | 2.07 | 1.01 | 1.11 | 1.11 | 1.11 |
| now, `router` | 1.50 | 1.51 | 1.01 | 1.09 | 1.17 | 1.17 |
| mesh, one cut: before | 3.69 | 3.09 | 2.11 | 2.20 | 2.14 | 2.15 |
| now | 2.17 | 2.19 | 2.02 | 1.75 | 2.08 | 2.04 |
| 10 dead and 10 cuts, torus or mesh: before | 5.98 | 3.16 | 4.63 | 2.20 | 6.19 | 6.33 |
| now | 2.49 | 2.47 | 1.70 | 2.15 | 2.34 | 2.16 |
| 10% dead: before | 10.1 | | | 4.70 | 10.4 | |
| now | 5.66 | 5.84 | 4.57 | 5.32 | 5.60 | 5.40 |
| mesh, one dead, 1 MB: before | 4.19 | 3.48 | 2.44 | 2.40 | 8.98 | 8.93 |
| now | 2.60 | 2.61 | 1.46 | 1.84 | 1.70 | 1.76 |

An earlier version with a hole at each place of the top row, and at 32 more, gave a worst of 2.19. With
the hole at (16,18), the broadcast and the reduce take up to 2.10 at 128 MB, 2.39 at scale 10, and 2.78
when nodes wake up to 1 ms late. A 16x64 mesh takes 2.21. The torus's allgather and reduce-scatter lost
0.06 to those larger packets.

With 10% dead, the mesh's allreduce is slower than it was. Each row spreads its relays as if it were the
only broken one, and they pile up where holes are close. Every node knows the map, so adding the other
rows' crossings to the guess is the next thing to try. A node plans a row's collective in 0.8 ms at
worst with one hole, and 1.7 ms with 10% dead.
