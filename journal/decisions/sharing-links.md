# Sharing links between communicators

## The problem

Communicators know nothing of each other's timing. A row that finishes early starts a collective on
the world while other rows are still busy, and no two senders may ever meet on a link.

## Options

| option | cost | |
| --- | --- | --- |
| Divide the links among communicators when they are made | None at run time. | Every split would replan all the others, and four links do not go far. Routes would depend on history. |
| Neighbours and relays only, as soon as there are two communicators | A relay spends a second port, so a detour halves the rate. | One `MPI_Comm_dup` would double a damaged timestep. Choosing another algorithm instead would change the bits of sums. |
| A lease on each link, taken as needed | A message for each link. | Two borrowers can each hold what the other needs. |
| **A link is its tail node's. A communicator that spans the map may borrow them all.** | Only for plans that borrow: two more crossings, and four once the world has been split. | |

Plans then never need to know of each other, and the verifier checks one at a time.

Two things make the lease safe. It is asked for only once every member has called, so the holder waits
for no program. Promising the links when a node *calls* would deadlock: one rank starts X and then Y,
another waits for Y before it starts X. And one node, in the middle of the map, grants one lease at a time.

## A few live nodes left out

At first only a communicator of all live nodes could borrow. But a sum's order may not depend on whether the other nodes
are dead or merely no members. So a sum without one live node was laid out for borrowing, and then relayed.

| option | verdict |
| --- | --- |
| Never let a sum's order count on borrowing | It would cost the main job with one dead node 0.12 s a timestep ([combs.md](combs.md)), and a cut would still be relayed. |
| Keep the order, and relay through the idle ports of the nodes that are left out | That is what happened already. It is nearly enough until a node dies or a link is cut. |
| Borrow only if the middle node is a member | No new message, but a cliff for whoever leaves out that node. |
| **Plan as if the other nodes were dead, and ask the middle node for a turn, member or not** | Built. Three messages for a collective that borrows, and none for the world. |

Safety never needed the whole map. A link is its tail's, so a borrower that takes only its members' links need stop only
its members' ports. The one lender is there against deadlock alone. Communicators of half of the grid or less still do not
borrow, since they would take turns where they could run side by side.

Ratios to the bound for 6.4 MB at 100 Mbit/s on 16x17, simulated, with node 100 left out (`benchmarks/left-out`):

| | before | now | with node 100 dead |
| --- | --- | --- | --- |
| allreduce on a torus | 1.13 | 1.05 | 1.05 |
| the same with a dead node; with a cut | 1.26; 1.25 | 1.06; 1.05 | 1.06; 1.05 |
| allreduce on a mesh with a dead node | 2.00 | 1.06 | 1.06 |
| reduce on a mesh | 2.05 | 1.19 | 1.19 |
| reduce-scatter on a mesh with a dead node | 5.19 | 1.25 | 1.24 |

A hole still costs what a dead node does: that allreduce takes 1.015 over all 272 nodes.

## What it gives up

A row, a column or a colour never borrows. On a healthy torus it has no need to: simulated on nine
random shapes and sizes, every collective over rows or columns took 1.00 to 1.11 of its bound. A row of
a mesh is a line, and a broadcast from its middle takes 2.0. Around holes, rows relay through each
other's ports, and a broadcast took up to 5.9. [rows-and-holes.md](rows-and-holes.md) brings one hole to 2.2.

The next thing to try is a lease on a row's own links. It needs an order among overlapping borrowers,
and the one lender would make the rows wait for each other.
