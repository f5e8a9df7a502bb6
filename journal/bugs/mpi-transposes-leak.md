# Each MPI_Alltoallw of subarrays leaked

An independent check of MPI programs found it under `--mpi` with Open MPI 4.1: 39 to 58 MB in 29,000 calls.

**Cause.** The mend of persistent sends made a shifted datatype for each one, and 4.1.4 takes a further reference to a request's type where it should drop one.

**Fix.** Only data that is one stretch of memory needs the mend, and that is now sent as bytes. No type is made. A cache of shifted types lost, since each would keep its original alive.

**Test.** `provider.SideRoads.a_transpose_of_subarrays_leaks_no_memory`.
