# Reproducible sums

## The problem

The same inputs and members must give the same bits, whatever the timing and whichever links are cut.
The bits follow from the algorithm, from who combines with whom, and from which elements go which
way, and so also from the packet size.

## Options

| option | |
| --- | --- |
| Exact accumulators | The same bits on any grid, but more bytes on the wire, where bytes are the bound. No use for a user's own operation. |
| Each algorithm takes care to ignore cuts | One slip in any of them, or in the cost model, is a silent wrong answer. |
| **Algorithms are never shown the cuts** | |

A reduction is costed, chosen and written on a ground made from the members alone. Only routing sees
the real map. Timing cannot matter, since a step names its sources in order. The tests compare the
verifier's fingerprint of the order with and without up to 30 cuts.

The price is that a reduction cannot be re-laid to suit the cuts. A flow across one takes a detour, or
at worst a relay.

## What was wrong at first

The map without its cuts is not enough. A row's plan could still depend on which *other* nodes were
dead, through its shortest paths and through whether it may borrow links. So the ground holds only
the members, or every node if the members lie apart.

That made a row look like a whole map, which may borrow. On a mesh the planner then chose a ring for
it, whose way back had to be relayed: 3.75 n through a port instead of 2 n. A test of port loads
caught it. Now a reduction counts on borrowing only if its members are most of the grid.
