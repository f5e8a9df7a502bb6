# Exchanges with any peer, and all-to-alls

## The problem

Real ocean models have corners, unequal sides, folds and cubed spheres, and `halo` can express none of them. A checkpoint's copy goes to a
far partner too. But every collective had one fingerprint that told each node the whole problem. In an exchange a rank knows only its own
messages, and a restarted rank knows nothing of the others'.

All figures are simulated, at 1 Gbit/s and 20 us, or are the verifier's count of the fullest port's bytes.

## Who knows the pattern

| option | for | against |
| --- | --- | --- |
| Nobody: each node relays its own messages along plain routes | Nothing to agree on or to lose | No link can be borrowed, so a diagonal partner costs 2.0 ports with routers. A fold on 32x32 costs 4.29. |
| A collective makes a handle that holds the whole table | Little change to the engine | It takes two numbers, for lengths and for lists. All must remake it when one restarts. Each language needs a handle with a lifetime. Not built. |
| **The nodes take a census inside the first call of a name** | A pattern is a plain value, and a restart needs no rule. Those two cost 1.0 and 1.38. `alltoallv` needs such a step anyway. | The first call takes about 2 ms more on 16x16, 7 on 32x32, and 34 on 64x64 with 4 ranks a node, before planning. |

The first option stays as `direct`, for patterns that are dense or have no name.

Members must agree on whether a census is needed, without a message, or a later call could not start at once. A hash of a node's own
messages will not do: a land node's are the same in every pattern. Hence the name, and a list of names that changes only with outcomes.

A census travels as data, since control packets carry no payload. It needs its own round of `called`, or a rank that made another call would
leave it waiting for ever. Matching claims cancel on the way up. When too many stay open, they fold into one hash for each rank, which still
names both ends but no longer their counts.

## Routes

`Routing` searches for each far flow, and its budget allows about five searches a node. So exchanges have their own, which begins with plain
routes and searches only for trades that cross the fullest resources. Each trade is one channel from end to end, so nothing can deadlock
and a cut changes only routes.

| fullest port, over the most that a node has of its own | `router` | `port` |
| --- | --- | --- |
| Eight neighbours; with 3 dead nodes and 5 cuts on 16x16 | 1.06; 1.34 | |
| A diagonal partner on 32x33 with a spare column, after 0, 1, 3 and 10 takeovers | 1, 1, 1, 1 | 2, 2.31, 2.38, 2.5 |
| The same on a 16x16 mesh, where the edge's partners are across the grid | 1 | 3.94 |

In time, 256 MB a node to that partner on 64x64 with 4 ranks a node took 1.008 of one link's time with routers, and 2.009 without, with the
census. Eight neighbours with sides of 32 kB hold their bytes after 1.13 of the bound, and the commit comes on top.

- At first a resource counted as full at the fullest one's load. Each round then gained only a little, and the fold ended at 1.97. Aiming at
  0.4 of that load in the first round gave 1.38.
- Lanes in the order of their peers' numbers took 1.151 for sides of 1 MB on 32x32. In the order of their offsets, which is the same on every node, 1.131.
- Planning on 64x64, on a busy host: 2 ms for the diagonal, 8 for eight neighbours and 25 for a fold. With 40 dead nodes, 91 and 12 for the first
  two. Far peers at random there use up the budget, and took 1.2 s.

## All-to-all

Plain relays reach the bound with `port`: 1.008 for 16 MB a node on 16x16. With routers they took 4.09, and express lanes take 2.23.

A lane ends at a port that is neither end of the trade. Lanes of the plan could pass it on there, but that node would need to know the sizes
of everybody's trades. So a route may have stops instead, which the router obeys.

We expected lanes to gain wherever they save 15% of the ports. But where a ring does not close on a whole tile, the long lanes at the seam draw the
traffic. Predicted ms for 1 MB a node:

| | 7x7 | 9x9 | 11x14 | 14x14 | 17x17 | 9x9 mesh | 3x20 mesh |
| --- | --- | --- | --- | --- | --- | --- | --- |
| lanes | 36 | 46 | 53 | 54 | 53 | 55 | 126 |
| relays | 29 | 37 | 52 | 58 | 70 | 73 | 92 |

Such tori now need a saving of 42%, and grids under 4 wide take no lanes.

A node relays its own bytes k/2 times over, and each trade has its own window. By calculation, the traffic for one that stands still can so
pile up to 400 MB on 32x32, and 800 on 64x64. A long all-to-all therefore waits until all have called. A pause in the middle of one did it too, until [relays got a bound](../bugs/pause-in-an-all-to-all-fills-a-relay.md).

## `halo` is an exchange

A halo first kept its own algorithm, layout of buffers and specification, since it was within 2% of the bound on a healthy grid. So every
gain had to be made twice, and a moved rank's halos took worse routes than its exchanges.

| option | against |
| --- | --- |
| The client spells a halo as a named pattern | Each size's first call needs a census, which in a batch waits for all. Its sizes would use up the program's 32 names, and a mismatch would be told in other words. |
| A node knows only its own four trades | Those get plain routes, even over a slow link. |
| **Each node works out all trades from the map** | One pass over the members for each map. An element is a whole side, so one list serves every size. |

We compared 336 simulated cases: 14 maps, three wirings, sides of 8 B to 1 MB, in a batch and outside. The first version lost in five ways. Each was a
weakness of all exchanges, and is mended for all. The figures are times over the old plan's, in the case that showed each most.

| cause | mend | before | after |
| --- | --- | --- | --- |
| A side that crossed a column of spares went first, as corners do, and crowded its receiver | A trade that passes only idle spares has no priority | 1.06 | 1.00 |
| With four ports, each row's communicator spread its sides over the other rows' links | A route that stays among the members is not moved outside them | 1.36 | 1.00 |
| Sides of 32 kB took long ways round a cut, whose hops cost more than they gained | The plain routes stay unless the new ones win with their longest route's hops counted | 1.27 | 0.97 |
| But then both directions went round a cut on the same side | Detours first choose among the shortest routes, by load | 1.12 | 1.02 |
| With four ports, packets were too large for detours | They are smaller on a damaged map. A call that goes on under a new map keeps its first map's. | 1.30 | 1.01 |

Making a hop dearer in the search, or packets smaller with one port, gained in some cases and lost as much in others.

The 336 now have a geometric mean of 0.975. 83 are over 1% faster, by up to 25% after takeovers or among several cuts. Nine are over 1% slower, by at most 3.1%.
Of 36 more beside cuts, with sides of 8 and 128 kB, the worst is 1.08. On a dimension of 2, two sides now share a packet.
Exchanges with a name also got the [large packets](packets-for-any-rate.md) that a halo had where no rate is given.

Over loopback TCP on an idle 32-core machine, a batch of 100 halos took these ms, in three runs each. The ranges all overlap, and 2x2 was too noisy to tell much.

| sides of | 240 B, old; new | 13 kB | 400 kB |
| --- | --- | --- | --- |
| 2x2 | 4.3 to 9.1; 4.1 to 5.1 | 9.9 to 16.1; 11.0 to 14.0 | 173 to 315; 150 to 329 |
| 3x3 | 9.9 to 10.6; 9.9 to 11.0 | 20.4 to 26.3; 14.5 to 20.4 | 360 to 394; 372 to 413 |
| 2x2 with 6 ranks a node | 11.0 to 12.0; 8.9 to 12.2 | 74 to 80; 67 to 77 | |

Those runs lacked `GRID_COLUMNS`, so the benchmark expected other neighbours and checked nothing useful, in both versions. With it, short runs on 2x2 had no wrong element.

## What the tests caught

A short output inside the input had a stand-in that the node was taken to fill. An absent peer's message then came back as junk, where it
must be untouched. Four planted bugs each fail a test in `tests/engine/exchange_test.cpp`: names that outlive a change of members, a program
kept for a forgotten name, data that starts during a census, and data lost to a second map during a census. The third needed a test of its own, with nodes that wake late.
