# An exchange of millions of messages evicts its node

**Found by** an independent check of the core.

**How it showed.** One rank traded 10 or 20 million messages of one byte, with no fault. Its node was evicted. One million passed.

**Cause.** The node's own thread lists, sorts, tallies and maps them all, and showed no life meanwhile.

**Fix.** Each of those loops, the sorts' comparisons included, takes its steps through `LongWork`, which keeps the node in touch. The lists are sized once, so none is copied as it grows.
The planning thread was no way out: a batch needs the layout at once. Refusing long lists would have turned a correct program away.

**That fix was not whole.** Its test failed in CI under sanitizers, whose log kept no reason. A timer that printed the node's stack after 0.3 s of silence then showed, with 20 million messages on a busy host:

| | longest silence, of 1 s allowed | where |
| --- | --- | --- |
| The first fix | 1.22 and 0.98 s | Freeing the layout, the mappings and the call's lists |
| Those are freed on the planning thread | 0.64 s | Gathering packets from single bytes, and allocating |
| Each piece of a packet is a step too | Under 0.3 s twice, and 0.48 s | |

That job also took 202 s, of the 300 that a test waits. The sort compared tuples, which sanitizers make slow. With plain comparisons it takes 75 s. The test is unchanged.

**Limit.** A named pattern's list is still copied and compared in one go, at the speed of memory. The node also holds about 160 bytes for each message that it sends and receives.

**Test.** `jobs.LargeCalls.millions_of_messages_evict_nobody`. To need less memory, it has a shorter timeout and begins with fewer messages.
