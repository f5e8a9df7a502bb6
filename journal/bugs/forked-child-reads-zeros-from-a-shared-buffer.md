# A forked child reads zeros from a shared buffer

**Found by** an independent check of the clients. A writer of `multiprocessing` saved a field from `allocate()` as zeros, and exited with 0.

**Cause.** `MADV_DONTFORK` leaves a hole in the child, and the child's next large array was put there.

**Fix.** A fork handler maps `PROT_NONE` over each hole, so the child always gets `SIGSEGV`, or `EFAULT` from a system call. Letting the child read was weighed: the memory is shared,
so it would see the parent's later steps, and a copy at each fork would make every `system()` as slow as a save.

**Cost.** One `mmap` for each buffer in each child. A child of `_Fork` or a raw `clone` runs no handler, and the manual already asks for `fork()`.

**Test.** `jobs.AForkedChild.*`. Without the fix, 7 of 8 children read other bytes.
