# A long signal handler got its node evicted

**How it showed.** An independent check took signals while it polled a request, with a handler that stayed for seconds.

**Cause.** The program's thread held the inbox's lock with its signals open, and the node needs that lock for each
notice.

**Fix.** It waits on a semaphore, and takes the lock only with its signals blocked.

**Still open:** a handler that interrupts the program's own `malloc` holds an arena's lock. The node needs that arena
whenever it frees what was allocated while the program's thread drove it, or if the two threads share one. A cure needs
an allocator of the library's own, which was not tried.

**Test.** `jobs.WorstSignal.does_not_silence_a_node_whichever_lock_of_the_library_it_finds_held` takes a signal at each
lock in turn, and fails without the fix. `does_not_silence_a_node_if_it_interrupts_malloc` is a known issue.
An independent check read the fix and reran the first case, which held.

**Cost.** Two system calls for each notice.
