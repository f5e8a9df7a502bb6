# A freed Fortran communicator's copy stayed closed when it was given a live handle

**How it showed.** An independent tester copied a communicator, freed the original, made another, and assigned its `handle` to the copy. The copy still counted as closed, in 7 of 7 jobs.

**Cause.** A handle was an address, and the allocator had given the freed one out again. So the assignment changed no bit of the copy, whose [ticket](fortran-copied-request.md) was void.

**Fix.** No handle of a communicator is given out twice. It is now the number of a slot, and the count of that slot's uses (`bindings/c/handles.cpp`).
To keep each freed address from the allocator would have cost memory without a bound.

**Test.** `jobs.Fortran.it_is_open_again_once_it_is_given_a_live_handle` failed before the fix. It also demands that the other copies stay closed.
A developer had four threads of a C program open and free 400,000 handles a rank, and each named its own communicator, in 3 of 3 jobs.

**Cost.** C's `gridcast_comm*` no longer points to anything. It was always opaque. The process keeps up to 64 bytes for each of the most handles that were open at once, and making one looks through those that are open.
A call on a freed handle, which was undefined, now gives `GRIDCAST_INVALID_ARGUMENT`, or ends the program if it has no status to give.

An independent tester had four threads of a C program open, use and free 1,200 communicators a rank, in 3 of 3 jobs. Every sum was right, and a barrier on a freed handle gave `GRIDCAST_INVALID_ARGUMENT`. The new test passed 40 times in parallel with others.
