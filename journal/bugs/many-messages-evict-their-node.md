# An exchange of millions of messages evicts its node

**Found by** an independent check of the core.

**How it showed.** One rank traded 10 or 20 million messages of one byte, with no fault. Its node was evicted. One million passed.

**Cause.** The node's own thread lists, sorts, tallies and maps them all, and showed no life meanwhile.

**Fix.** Each of those loops, the sorts' comparisons included, takes its steps through `LongWork`, which keeps the node in touch. The lists are sized once, so none is copied as it grows.
The planning thread was no way out: a batch needs the layout at once. Refusing long lists would have turned a correct program away.

**Limit.** A named pattern's list is still copied and compared in one go, at the speed of memory. The node also holds about 160 bytes for each message that it sends and receives.

**Test.** `jobs.LargeCalls.millions_of_messages_evict_nobody`. To need less memory, it has a shorter timeout and begins with fewer messages.
