# A sum in a delete callback was wrong, crashed or hung

**How it showed.** An independent tester's delete callback made a sum on the communicator that was being freed. Under MPICH it gave 4 for a sum of 8 ones, as a success, or crashed. Under Open MPI it hung if ranks had made different numbers of keys (3 of 3 each).

**Cause.** Each call found its twin in an attribute. While MPICH deletes attributes, a search walks list nodes that it has freed, and could find another communicator's twin. Open MPI deletes a duplicate's attributes in an order that depends on the keys, so only some ranks still had the twin.

**Fix.** Twins are found in a table of the drop-in's own. It now defines `MPI_Comm_free` and `MPI_Comm_disconnect` too, which keep the twin until the callbacks are over.

**Tests.** `mpich.Calls.a_delete_callback_may_sum_on_the_communicator_that_is_being_freed` and `openmpi.Calls.a_delete_callback_may_sum_though_ranks_have_made_different_numbers_of_keys` fail without the fix.

**Cost.** A call on another communicator than the world takes a mutex.

An independent tester found the three first cases mended, and no wrong sum in C and Fortran programs that made and freed communicators in many ways, with sums in their delete callbacks, under both hosts. But three unusual programs that ran rightly before this fix then failed, 3 of 3 each: under MPICH, a copy callback that made and freed a window on the parent led to 4 for a sum of 8 ones, as a success; under Open MPI, a job hung if one rank duplicated in a delete callback and the others did so just before `MPI_Comm_free`; and under both, a rank crashed after its error handler left `MPI_Comm_free` by `longjmp`. With or without the fix, `MPI_Comm_free` under MPICH returned success though a delete callback had failed, where MPICH alone returns the error. The three [are fixed](mpi-twin-in-a-copied-attribute.md), and the last [is open](mpich-loses-a-delete-callbacks-error.md).
