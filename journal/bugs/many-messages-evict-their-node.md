# An exchange of millions of messages evicts its node

**Found by** an independent check of the core.

**How it showed.** One rank traded 10 or 20 million messages of one byte, with no fault. Its node was evicted. One million passed.

**Cause.** By reading, the node's own thread lists and sorts them all in `engine/message_layout.cpp`, and sends no hello meanwhile.

**Fix.** None yet. That work could go to the planning thread, or so long a list be refused.

**Test.** `jobs.LargeCalls.millions_of_messages_evict_nobody`, a known issue. To need less memory, it has a shorter timeout and begins with fewer messages.
