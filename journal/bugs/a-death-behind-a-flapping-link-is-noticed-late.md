# A death behind a flapping link was noticed late

**How it showed.** An independent check of [the second fix for recurring faults](recurring-faults-freeze-the-job.md) cut each link of a node in turn, and then
switched the node off. The simulated job stood still for 23 s more, where it had been 3 s. The longest would have been 48 s. That broke the promise that a node
which is silent for the suspicion timeout is left out, and had been written down as a limit.

**Cause.** Each fall of a needed link doubled its timeout, whether or not anybody still heard the neighbour.

**Fix.** While both ends wait for such a link, each tells the other so at every heartbeat, by all their other links, including those that the map has left out.
The longer timeout holds only while that word, or anything over the link itself, has come within the plain one (`LinkWatch::timeout`).
A first version heeded only that word, and so gave up a link that crawled at 62 bytes a second.

**Test.** `RecurringFaults.ANodeThatDiesBehindFlappingLinks*`, in which four of six deaths were noticed too late before.
An independent check only read the fix, and found nothing.

**Cost.** There is a new probe, `StillInReach`. Up to nine go at each heartbeat, and only while a needed link that has lately fallen is silent again.
A node whose links are all out together for longer than the timeout is left out, as it was at first. Three sums over an only link of 37 bytes a second take 291 s, where they took 133.

It also makes [the long waits among pausing members](recurring-faults-freeze-the-job.md) worse in some schedules. With this fix and [the other](a-node-behind-one-that-keeps-failing-is-evicted.md), 6 of 380 fresh
seeds had a wait of over 40 s, and three of those (3,000,060,021, 059 and 143) pass without them. Only 059, with 99 s, was traced: a node's only link is cut again and again,
and ends at a member that keeps pausing. It falls each time, and the node is back before it can be left out. To wait for two timeouts during a recovery, heard or not, brought that to 67 s
and mended none of the six, so it was not kept. That one has [since been fixed](a-node-keeps-giving-up-its-last-link.md).
