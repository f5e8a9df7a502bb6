# A save confirmed a state that another thread's exception had destroyed

**Found by** an independent check of the core.

**How it showed.** One thread waited in `save()` for a slow rank. Another threw, which freed the state. The save succeeded on all, the rank died, and a spare restored freed
memory. The job exited with 0. An allgather in the same place was right.

**Cause.** Other blocking calls copy their buffers if the program has several threads. A save never asked. It read the state only after its agenda had waited for all ranks,
piece by piece, and a stand-in even after the commit. `start_over()` is the same code. `start_save()` waited first too: on disk for all ranks, and anywhere for an earlier request.

**Fix.** By the same test as for other calls, all three pack the whole image before any wait. They pack it into the draft, where it would go anyway. `set_zero_copy()` declines that.

**Cost.** In a program with several threads, packing no longer overlaps sending, so a save takes one `memcpy` of the state longer. That includes Python, which saves on a thread of its own.
A stand-in there holds a whole state more instead of a quarter, and so does a save that waits for an earlier request. A program with one thread pays nothing.

**Tests.** `SavesBesideThreads`, one for each of the three calls.
