# With no latency and two slow links, planning used up all memory

**How it showed.** With `latency` 0 on a 3x2 mesh with two slow links, every node died of `bad_alloc` in a
gather to which only the root gave anything. An independent check found it.

**Cause.** No flow had any bytes and no hop took any time, so the plan's least time was 0. Strains are
divided by it. The price that was made of 0/0 was huge, and sums of it wrapped round, so the search for a route
went in circles.

**Fix.** The least time is never 0, a strain that is no number gets the highest price, and sums of prices
stop at a ceiling.

**Test.** `Routing.EndsWithNoLatencyAndNothingToSendOverSlowLinks`, and
`Plans.AreRightForTheLeastAndTheGreatestSettings`.

An independent check ran the first case again, and it held.

**Cost.** None that was seen.
