# Fortran refused an array that `reshape` had allocated

**How it showed.** After `field = reshape(flat, [2, 4])`, an independent tester's `broadcast(field, 0)` was refused as not contiguous (6 of 6 jobs). So were `scatter`, `gather`, `allgather` and `start`, also after `pack`, `spread`, `cshift` or `matmul`.

**Cause.** Such an assignment leaves the descriptor's span unset, which Fortran's own code never reads for an allocatable array. It is 0 in a static variable, and junk in a local one. Those calls read it, since for a pointer it is the distance between elements.

**Fix.** For an intrinsic type, a span that no array could have is ignored. `start` now gets a descriptor that its caller has filled in.

**Still open.** Junk that could be a span, such as 16, is just what a pointer to one part of each element has, and to ignore that would move the wrong bytes. An array of a derived type may be polymorphic, and keeps its span too.
Both are refused alike on all ranks. `field(:, :)` will do.

**Test.** `jobs.Fortran.an_array_that_reshape_has_allocated_is_moved` fails without the fix. `so_is_a_local_one_whatever_lay_on_the_stack` is expected to fail.

**Cost.** None was seen.

An independent tester saw the first case pass at `-O0` and `-O2`, and arrays from `pack`, `cshift` and `eoshift` too. Strided sections and pointers to parts were refused or moved rightly, never wrongly.
