# A second join() failed on nodes of several ranks

**How it showed.** An independent check joined, left and joined again. A local rank was told that it was running twice.

**Cause.** It had heard that its node had left, and called the old leader, which was still listening.

**Fix.** A node stops taking ranks before it sends its last notice. A rank that gets no answer calls again.

**Test.** `jobs.UnusualProcess.joins_again_on_a_node_of_two_ranks`, which fails without the fix.
An independent check read the fix and reran the first case, which held.

**Cost.** None.
