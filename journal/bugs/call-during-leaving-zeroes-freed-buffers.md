# Another thread's call zeroed buffers that exit() may have freed

**How it showed.** It was found by reading. The test then showed it.

**Cause.** Once `exit()` has begun, another thread's call halts the node and touches nothing. That check was skipped if
the rank had already left, and the call's `evicted` zeroed its output.

**Fix.** Such a call lets go of its buffers in either case.

**Test.** `jobs.UnusualProcess.has_nothing_zeroed_by_another_threads_call_once_it_exits`, which fails without the fix.

**Cost.** None.
