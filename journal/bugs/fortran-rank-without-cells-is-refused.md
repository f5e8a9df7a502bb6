# A Fortran rank with no cells has its call refused

**Found by** an independent check of the bindings.

**How it showed.** One rank's `heat` was empty. An exact sum of `heat**2`, and an exchange of `2*heat`, were refused on all ranks.

**Cause.** gfortran describes an empty expression as it does an assumed-size array. The module tells them apart by the call's other buffer, whose length says nothing in these two calls.

**Fix.** An exchange and an `alltoallv` go by their counts, and an `alltoall` by its other buffer. An exact sum at first asked the other ranks, which [dropped an array](exact-sum-drops-an-assumed-size-array.md). It now has forms of fixed rank.

**Test.** `jobs.FortranRankWithoutCells.*`.
