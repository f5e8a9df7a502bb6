# A Fortran rank with no cells has its call refused

**Found by** an independent check of the bindings.

**How it showed.** One rank's `heat` was empty. An exact sum of `heat**2`, and an exchange of `2*heat`, were refused on all ranks.

**Cause.** gfortran describes an empty expression as it does an assumed-size array. The module tells them apart by the call's other buffer, whose length says nothing in these two calls.

**Fix.** An exchange and an `alltoallv` go by their counts, and an `alltoall` by its other buffer. An exact sum asks the other ranks, by a count in the spare bits of its highest digit. If any has an input of known length,
the doubtful ones are empty. If none has, as when all pass `a(0:*)`, the sum is still refused.

**Cost.** A wrong program that passes `a(0:*)` on only some ranks now has those count as empty. A sum that is refused in this way counts in `successes()`.

**Test.** `jobs.ARankWithoutCells.*`.
