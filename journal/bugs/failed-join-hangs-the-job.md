# A join() that ran out of memory could hang the whole job

**How it showed.** Allocations of a leader's `join()` were failed in turn. With one of them, that rank never returned,
and all the others waited in their first call.

**Cause.** The exception destroyed the new session, which asked to leave. The node was still waiting for its local rank,
and dropped the request. It was then admitted, with a rank that only waited to have left.

**Fix.** A session that has not yet given the program its world does not leave. Its node stops, as in a death.

**Test.** `jobs.FailingAllocations.in_a_leaders_join`, which hangs without the fix.
In an independent check, ranks that called `join()` again after it had timed out all joined, whether a leader or a
local rank was late.

**Cost.** None.
