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
another waits for Y before it starts X. And all communicators that span the map have the same call
root, which grants one lease at a time.

## What it gives up

A row, a column or a colour never borrows. On a healthy torus it has no need to: simulated on nine
random shapes and sizes, every collective over rows or columns took 1.00 to 1.11 of its bound. A row of
a mesh is a line, and a broadcast from its middle takes 2.0. Around holes, rows relay through each
other's ports, and a broadcast took up to 5.9. [rows-and-holes.md](rows-and-holes.md) brings one hole to 2.2.

The next thing to try is a lease on a row's own links. It needs an order among overlapping borrowers,
which the one call root now gives for nothing.
