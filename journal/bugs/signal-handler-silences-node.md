# A long signal handler got its node evicted

**How it showed.** An independent check took signals while it polled a request, with a handler that stayed for seconds.

**Cause.** The program's thread held the inbox's lock with its signals open, and the node needs that lock for each
notice.

**Fix.** It waits on a semaphore, and takes the lock only with its signals blocked.

**Still open:** a handler that interrupts the program's own `malloc` holds the lock of one of glibc's heaps. The node's threads have heaps of their own, if there are
enough, but they free what the program's threads have allocated in their calls.

Setting those blocks aside until the main thread's next call was tried, by wrapping the library's `delete`. The check's program, which takes 300 signals in `malloc`,
was evicted within 10 of them in 3 of 3 jobs before, and in none of 5 after. But only the main heap can be told by its address, and an address does not say who allocated a block.
It [shrank the heap under MPICH](asking-for-the-break-shrank-the-heap.md). Then an independent check had the main thread hand messages to another, which made all the calls.
That leaked 1,320 bytes a call, for ever. Letting any thread's call free them would still starve an `operator new` with a static pool, whose blocks lie in the same range,
while a rank makes no calls. Both are worse than an eviction after a handler of seconds, so it was undone.

An allocator of the library's own was tried: `new` on its threads took from a private region, and its `delete` knew that region. Every job then aborted at once, with
`free(): invalid pointer`. Not all that the library allocates is freed by its own code: libstdc++ and the program free some, and they allocate for it too, as do glibc and OpenSSL. To catch
all that is to replace the program's `malloc`, which a library that is loaded late cannot do. Nor can the signal be put off, since the program's `malloc` never passes through
the library. What remains is to run each node in a process of its own, which is another design: a leader's data would have to be copied as its local ranks' is.

**Test.** `jobs.WorstSignal.does_not_silence_a_node_whichever_lock_of_the_library_it_finds_held` takes a signal at each
lock in turn, and fails without the fix. `does_not_silence_a_node_if_it_interrupts_malloc`, with one heap for all threads, is a known issue.
`jobs.UnusualProcess.keeps_no_memory_for_each_call_of_a_thread_that_the_main_one_feeds` showed the leak.
An independent check read the first fix and reran the first case, which held.

**Cost.** Two system calls for each notice.
