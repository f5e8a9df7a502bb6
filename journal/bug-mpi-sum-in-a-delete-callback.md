# A sum in a delete callback was wrong, crashed or hung

**How it showed.** An independent tester's delete callback made a sum on the communicator that was being freed. Under MPICH it gave 4 for a sum of 8 ones, as a success, or crashed. Under Open MPI it hung if ranks had made different numbers of keys (3 of 3 each).

**Cause.** Each call found its twin in an attribute. While MPICH deletes attributes, a search walks list nodes that it has freed, and could find another communicator's twin. Open MPI deletes a duplicate's attributes in an order that depends on the keys, so only some ranks still had the twin.

**Fix.** Twins are found in a table of the drop-in's own. It now defines `MPI_Comm_free` and `MPI_Comm_disconnect` too, which keep the twin until the callbacks are over.

**Tests.** `mpich.Calls.a_delete_callback_may_sum_on_the_communicator_that_is_being_freed` and `openmpi.Calls.a_delete_callback_may_sum_though_ranks_have_made_different_numbers_of_keys` fail without the fix.

**Cost.** A call on another communicator than the world takes a mutex. Under Open MPI, a duplicate that is made of a communicator in its own delete callback has no twin, so its calls go to the host.
