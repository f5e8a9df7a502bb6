# Under MPICH, the drop-in hides a delete callback's error

**How it showed.** An independent tester's delete callback returned an error. MPICH alone returns it from `MPI_Comm_free`. With the drop-in, the call succeeds. MPI calls such a program erroneous.

**Cause.** MPICH runs all the callbacks, and returns only the code of the last, which is the oldest attribute's. That is now the drop-in's own.

**Still open.** The attribute must go last, since MPICH may run the callbacks in a later call, and [they may sum](mpi-sum-in-a-delete-callback.md). A fix would have to wrap every callback
of the program's, in C and in Fortran. That was not tried. `jobs.DropIn.a_delete_callbacks_error_is_returned_under_mpich` is expected to fail.
