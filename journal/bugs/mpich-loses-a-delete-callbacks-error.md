# Under MPICH, the drop-in hides a delete callback's error

**How it showed.** An independent tester's delete callback returned an error. MPICH alone returns it from `MPI_Comm_free`. With the drop-in, the call succeeds. MPI calls such a program erroneous.

**Cause.** MPICH runs all the callbacks, and returns only the code of the last, which is the oldest attribute's. That is now the drop-in's own.

**Fix.** The attribute must go last, since [callbacks may sum](mpi-sum-in-a-delete-callback.md). So the drop-in wraps the program's callbacks, and its own repeats the code of the one before it (`keyval_entries.cpp`).
For Fortran's it defines MPICH's internal `MPII_Keyval_set_proxy`. Each callback costs two look-ups.

**Test.** `jobs.DropIn.a_delete_callbacks_error_is_returned_under_mpich` and `jobs.AFailingDeleteCallback`. `a_delete_callback_may_sum_though_ranks_have_made_different_numbers_of_keys` had counted on the bug, and now expects the same calls under both hosts.
