# A halo on a thin torus left its wrap-around sides unwritten

**How it showed.** On a torus of one or two rows or columns, such as the README's 2x3, `halo()`
succeeded and left the sides at the grid's edge untouched, though `grid().wrap` was true. A periodic
model was silently wrong. An independent check found it.

**Cause.** Such a dimension has no wrap link, and the halo took "no link" for "no neighbour". The
verifier, the benchmark, the fault tester and the audit all expected the same, so none objected.

**Fix.** `Shape::beside()` says who lies behind a side, whether or not a link goes that way. In a
dimension of 2 both sides are traded over the one link, and in a dimension of 1 they are copied within
the node. The verifier, the tester and the audit now work the neighbour out from coordinates. The
benchmark's bound counts the second side, and none that a rank trades with itself.

The ocean was not affected: its basin has a coast, and it discards what comes from beyond. The MPI
drop-in takes no neighbourhood collective, and leaves a Cartesian grid's periods to the host.

**Test.** `Halos.WrapOnAThinTorusAndNotOnAThinMesh`, from 1x1 to 3x2, with a dead node or a cut, two
ranks a node and in place. `Plans.AreRightOnEveryHealthyShape` proves the plans.

An independent check struck real jobs on tori of 1x5, 2x3, 2x4, 3x2 and 4x2 with random faults, and found nothing wrong.

**Cost.** The bytes that were left out are now sent: on 2x2, twice as many.
