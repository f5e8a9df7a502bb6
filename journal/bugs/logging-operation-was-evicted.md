# An operation that logged or allocated cost its node its place after an exception

## How it showed

An independent tester's correct program logged from its operation and from a second thread, while a third caught an unrelated exception. A node was
evicted in 5 of 8 jobs. So it was in 3 of 3 whose operation only allocated, with `MALLOC_ARENA_MAX=1`. It was new since `4505d6b`, from which on a
result needs [the snapshot's](exception-destroys-a-table.md) answer.

## Cause

The snapshot is not made by `fork()`, so glibc's own locks stay held there. Only a mutex was taken from its holder, and was known by the number
where its owner's id lies. A `FILE` has half of an address there, which passed for an id in half of all processes, and the allocator has a flag.

## Fix

A lock is now known by who waits for it: any plain lock that glibc's own code waits for is taken (`os/lone_thread.cpp`).

That mended a wrong sum too, which a developer found by reading. Another library's futex that happened to be 2, such as a latch's, could pass for a mutex.
The snapshot was then let through to a table that was not filled yet, and confirmed a sum that was made without it. Behind a real mutex [it still is](exception-destroys-a-table.md#a-step-that-the-throw-skips).

A heap that is half changed may crash the snapshot. So it first allocates a block, and if it finds the allocator held, another snapshot is taken, while the
throw still waits. The 32nd is kept in any case.

## What is left

Other locks are not taken: a `std::shared_mutex`, glibc's own read-write locks, such as the locale's, a spin lock, or the guard of a `static` that is being initialised. An operation that needs one that was held at the throw still costs its node its
place. The first could be mended, by rewriting glibc's private state for it, which was not tried. And an operation that frees a block of another arena than the thrower's may find that
one half changed. That was not seen.

What a mutex guards may be half changed too. An independent tester's operation and a second thread logged to a `std::vector` under one, and a node was evicted in 3 of 3 jobs, and in none of the 4 that finished on `e07fd12`.
That run was not traced, but a test that throws in the middle of such a change loses its node in the same way. No fix was tried. At the throw nothing says which mutexes the operation will need, and a later snapshot may come after the table has gone.
To let the result stand when the snapshot crashes would bring back [the wrong sum](exception-destroys-a-table.md).

## Cost

A throw may cost several forks where threads share an arena. Each lock that is taken holds the call up for 0.1 s, once.

## Test

`jobs.Unwinding.an_operation_may_log_to_a_file_that_was_locked_at_the_throw` and `an_operation_may_allocate_beside_a_thread_that_does` lost a node without the fix, and
`the_snapshot_does_not_take_a_latch_for_a_lock` gave a wrong sum. `an_operation_may_need_a_shared_mutex_that_was_held_at_the_throw` and
`an_operation_may_use_a_log_that_was_half_changed_at_the_throw` are expected to fail.

## A later check

An independent tester reran the first case (6 of 6 jobs right), and had no eviction from operations that shared `fflush`, `fopen`, `localtime_r`, `dlsym`, an `ofstream` or a recursive mutex with a busy thread. The three new tests' programs
passed in all 70 jobs on a loaded machine, and no older test was changed. It found these in `d371e03`:

- A `fork()` by another thread, just at the throw, held the throw up for 61 s and then cost a correct node its place, in 3 of 3 jobs. The code before did not.
- An operation that logged to a vector under a mutex, as another thread did, lost its node in 3 of 3 jobs, probably since the snapshot found the vector half changed.
- glibc's own read-write locks are not taken. `strerror()` in an operation, beside a thread that called `setlocale()`, lost a node in 5 of 7 jobs.
- A mutex that serves as a latch still lets the snapshot through, as it did before, to confirm a sum whose weight the throw had left unset.

## Closed

The mechanism above is gone: [operations own what they use](../decisions/operations-own-what-they-use.md).
