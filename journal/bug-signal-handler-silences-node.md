# A long signal handler got its node evicted

**How it showed.** An independent check took signals while it polled a request, with a handler that stayed for seconds.

**Cause.** The program's thread held the inbox's lock with its signals open, and the node needs that lock for each
notice.

**Fix.** It waits on a semaphore, and takes the lock only with its signals blocked.

A handler that interrupts the program's own `malloc` holds the lock of one of glibc's heaps. The node's threads have heaps of their own, but freed what the main
thread had allocated in its calls. They now set those blocks aside for its next call (`runtime/main_heap.hpp`). The check's program, which takes 300 signals in `malloc`,
was evicted within 10 of them in 3 of 3 jobs before, and in none of 5 after.

**Still open:** the handler may hold a heap that the node needs all the same. Threads share heaps if there are too few, or with another allocator. A thread may be freeing
a block that came from the node's. And only the main heap can be told by its address, so a handler on another thread is not covered.

An allocator of the library's own was tried: `new` on its threads took from a private region, and its `delete` knew that region. Every job then aborted at once, with
`free(): invalid pointer`. Not all that the library allocates is freed by its own code: libstdc++ and the program free some, and they allocate for it too, as do glibc and OpenSSL. To catch
all that is to replace the program's `malloc`, which a library that is loaded late cannot do. Nor can the signal be put off, since the program's `malloc` never passes through
the library. What remains is to run each node in a process of its own, which is another design: a leader's data would have to be copied as its local ranks' is.

**Test.** `jobs.WorstSignal.does_not_silence_a_node_whichever_lock_of_the_library_it_finds_held` takes a signal at each
lock in turn, and fails without the fix. So does
`does_not_silence_a_node_if_it_interrupts_the_main_threads_malloc`. `does_not_silence_a_node_if_it_interrupts_malloc`, with one heap for all threads, is a known issue.
An independent check read the first fix and reran the first case, which held.

**Cost.** Two system calls for each notice, and a comparison for each `delete` in the library. What is set aside stays allocated until the next call.
