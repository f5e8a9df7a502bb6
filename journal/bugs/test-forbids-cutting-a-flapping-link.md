# A test forbade cutting a link that resets every 20 ms

**How it showed.** `Links.OneThatResetsEvery20Ms...` failed 1 of 11 runs under load, with the link at its full share.

**Cause.** The test's own. With its 64 processes on two busy cores, 2 of 10 jobs ended with that link cut, no other cut, and every sum right. A map gives a cut link no share, so
that reads as full. Nodes that wait longer than 20 ms for a core can get nothing across between two resets, and a link that delivers nothing while its neighbour answers is rightly cut.

**Fix.** The test accepts a lower share or a cut of that link. That such a link is *not* cut when the nodes do run is still held, on the simulator's clock, by the test
of the same flap in `tests/faults/going_on_test.cpp`: two maps, and the link at 90%.

**Test.** Those two. The first then passed 100 times of 100, half of them on three busy cores.

An independent check found that weaker, since it let nodes cut the link that were never starved. A cut now passes only if the link's ends waited 20 ms for a core.

**Cost.** None. The library is unchanged.
