# A leader used whatever was behind a dead local rank's process id

**How it showed.** An independent check had a local rank call `exec` in mid-broadcast, and the others succeeded with 0
for 4711. With the id reused, a process outside the job was overwritten. `pthread_exit` in `main` killed the node. By
reading, `join()` also replaced the `PR_SET_PTRACER` that Open MPI had set.

**Cause.** `process_vm_readv` and `process_vm_writev` look the id up afresh each time, and it names the main thread.

**Fix.** A local rank opens `/proc/thread-self/mem` and hands it to its leader. That file stays with the address space,
and gives nothing once that has gone. Nobody needs the right to trace, so the `prctl` is gone.

**Test.** `jobs.LocalRankMemory.*`. All four fail without the fix.
An independent check reran the first cases, which held, and found that the fix [ignored
`mprotect`](leader-ignores-protected-memory.md).

**Cost.** The kernel copies a page at a time through a buffer of its own, which is slower.
A leader holds one more descriptor for each local rank. A rank's greeting has a text in
place of an address, and its line begins with the file.

On a busy host, ten sums of 32 MB on 1x2 with two ranks a node took a leader 692 to 698 ms of CPU, against 551 to 590 ms
before, in three alternate runs. Sums of 8 bytes took no more.
