# A leader that waited for a local rank took no signal

**How it showed.** In an independent check, leaders in `join()` ran a handler only when their local rank came, 7 s
later.

**Cause.** The node's thread holds the progress lock while it waits for local ranks. The program's thread waited for
that lock with its signals blocked.

**Fix.** Until the node has started, the program's thread only waits for a notice.

**Test.** `jobs.WorstSignal.is_taken_by_a_leader_that_waits_for_a_local_rank`, which hangs without the fix.
An independent check read the fix and reran the first case, which held.

**Cost.** None.
