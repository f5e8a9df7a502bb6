# A leader cannot attach its rank's memory

**Found by** an independent check of [shared memory beyond the limit on files](open-calls-outgrow-the-file-limit.md).

**How it showed.** Each of a node's two ranks ran in an IPC namespace of its own, as containers may, under a `ulimit -f` of 64 MiB. A request of 40 MB aborted the leader with `std::bad_alloc`.
The job ran before that change, and runs without the limit. The manual asks ranks to share only network and process namespaces.

**Cause.** The rank puts its copies into a System V segment, which it can always make. It used to keep what did not fit in its own memory. The leader cannot attach the segment, and `HeapView::at()` throws in `LocalRanks::hear()`.

**Fix.** The leader notes its IPC namespace on the `NodeBoard`. A rank that has another keeps its heap within the file (`SharedHeap::stay_in_file()`), and so its long copies in its own memory again.
The leader's own heap is not so confined: such ranks still cannot use what it needs beyond the limit.

**Test.** `jobs.RanksInTheirOwnIpcNamespaces.make_a_long_request_under_the_documented_file_limit`, beside its control.
