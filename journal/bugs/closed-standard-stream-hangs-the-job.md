# A closed standard output or error hung the job

**How it showed.** An independent check closed one of them on a local rank before `join()`.

**Cause.** The rank's socket took that number, and the leader read printed text as a message's length.

**Fix.** When a rank joins, and before each later socket, a closed standard descriptor gets a stand-in on which reads
and writes fail with `EBADF`.

**Test.** `jobs.UnusualProcess.loses_only_its_output_if_its_streams_are_closed`, which fails without the fix.
An independent check read the fix and reran the first case, which held.

**Cost.** Three system calls for each socket. A program that closes a stream before `join()` no longer gets that number
from its next `open`.
