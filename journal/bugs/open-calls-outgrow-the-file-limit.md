# Open calls abort their rank under the documented `ulimit -f`

**Found by** an independent check of sequences of calls.

**How it showed.** Nodes had two ranks, and `ulimit -f` allowed 64 MiB. With 1,500 sums of 32 KiB open, ranks aborted and said only `terminate called`. Long sums on a dozen communicators did so at times.

**Cause.** `SharedHeap` was one file, sized to the limit, but its use grows with each open call. Most of its users then threw `std::bad_alloc` into `noexcept` code.

**Fix.** The segments that do not fit in the file are System V shared memory, which `ulimit -f` does not count. So the limit decides nothing, for any of the heap's users.
More files would each have cost a descriptor in every rank, and a way to pass it on in the middle of a call. An id can lie in the first file.

**Limit.** Under such a limit, a node's ranks must share an IPC namespace to go beyond it. A kill between two system calls can leave one empty segment behind.

**Test.** `jobs.LargeCalls.thousands_of_open_calls_need_no_more_than_the_documented_file_limit`, and `SharedHeap.GrowsBeyondTheLimitOnFiles`.
