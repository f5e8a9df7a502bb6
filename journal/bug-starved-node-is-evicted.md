# A node that was starved of CPU was evicted (unsettled)

**How it showed.** An independent check ran twelve ranks under AddressSanitizer on one core, with dozens of busy loops, and had three evictions. No fault explained them.
The same job was run again later, and evicted a node in two runs of four. Three more began late on a crowded host, and were stopped early.

**Cause.** Known in part. In one of them the scheduler's counts were read five times a second. For the 4.8 s before the eviction, the leader's program thread was
always ready to run, and got 64 ms of CPU. Its progress thread slept throughout, as it does while the other drives the node. So the node went without a hello for
about 40 ms of its own CPU time, which took the suspicion timeout. What it did in that time was not traced. The check takes a node for starved only if a thread that watches the clock is kept waiting, and that one needs almost no CPU.

**Fix.** None. The node was silent for the timeout, and so was evicted as documented. Whether it could have spoken sooner is open.

**Test.** None.

**Cost.** None.
