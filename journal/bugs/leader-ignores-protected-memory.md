# A leader read and wrote memory that its local rank had protected

**How it showed.** An independent check gave a local rank's sum an input with a page that could not be read, or an
output with one that could not be written. The sum succeeded on all ranks. Before
[the leader used `/proc/PID/mem`](leader-uses-a-dead-ranks-process-id.md), the node died.

**Cause.** That file ignores `mprotect` on private memory, as a debugger does.

**Fix.** Before it lends a buffer, a local rank has `madvise` bring its pages in for reading or for writing. If the
kernel says that this would fault, the rank says so and dies. A kernel before 5.14 does not say.

**Test.** `jobs.LocalRankMemory.is_not_read_where_the_program_may_not` and `is_not_written_where_the_program_may_not`.
Both fail without the fix.
A later independent check only read the fix, and found nothing.

**Cost.** Two system calls for each call of a local rank, which walk its buffers' pages.
