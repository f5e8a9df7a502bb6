# A window in a copy callback gave a wrong sum, and two more callbacks hung or crashed

**How it showed.** An independent tester of [the table of twins](mpi-sum-in-a-delete-callback.md) found three programs that had run rightly before it, 3 of 3 each. Under MPICH, a copy callback
made and freed a window on the parent, and a later sum of 8 ones gave 4, as a success. Under Open MPI, a job hung if one rank duplicated in a delete callback and the others did so just before
`MPI_Comm_free`. Under both, a rank crashed after its error handler had left `MPI_Comm_free` by `longjmp`.

**Cause.** A duplicate's twin was made when the host copied the drop-in's attribute. But the host also copies it for a window's own communicator, which then took the twin and destroyed it, while the table
still gave it to the duplicate. In a delete callback there may be no attribute to copy, so such duplicates got no twin. And a thread kept a list of what it was freeing on its stack.

**Fix.** The table owns the twins, and notes which thread is freeing one. The attribute holds nothing, and only tells when a communicator ends. A duplicate gets its twin once the host's call has returned.

**Tests.** `mpich.Calls.a_copy_callback_may_make_a_window_on_the_parent`, `openmpi.Calls.one_rank_may_duplicate_in_a_delete_callback_and_the_others_before_it` and, under both hosts,
`Calls.an_error_handler_may_jump_out_of_a_free` fail without the fix. The tester's own programs were lost, so these were written from its report.
`a_delete_callback_may_sum_though_ranks_have_made_different_numbers_of_keys` now demands that Gridcast takes all 20 calls under Open MPI, where 8 went to the host.

**Cost.** None.

An independent tester wrote the three first cases afresh in C. Each failed before the fix and passed with it, 3 of 3. The two with callbacks also passed in Fortran under both hosts, and in mpi4py under Open MPI
(there was none for MPICH), and 24 runs that made and freed communicators at random, half of them on three threads, gave no wrong sum. The test with the changed counts is as strict: its scene makes the same 20 calls,
checks every sum, and still hangs on the source that had no table. **But the fix broke one unusual program under Open MPI**, in which a delete callback duplicates, and a copy callback of that duplication duplicates
its parent. The inner call deleted the attribute that the outer one had put back. The job aborted (4 of 4), or with `MPI_ERRORS_RETURN` got 4 for a sum on a duplicate of `MPI_COMM_SELF`, as a success (3 of 4, and the fourth hung).
And as before the fix, a job under Open MPI hung (3 of 3) if its ranks had made different numbers of keys, an error handler jumped out of a failed free, and another thread then used that communicator.

**A bug of the fix.** Under Open MPI, a duplication in a delete callback puts the attribute back for a while. If a copy callback duplicated the same parent meanwhile, that took it away again. An independent tester's job then
aborted, or gave 4 for a sum of 1 on a later communicator with the same handle. The table now notes that the attribute is back, and drops a twin after any free that succeeds under that host.
`openmpi.Calls.a_copy_callback_may_duplicate_its_parent_inside_a_delete_callback` fails without that.

The hang after a jump is fixed too: the attribute is now put back as soon as a callback has failed, before the error handler runs. That needs an Open MPI that lets the drop-in hear of the failure, as Debian's does.
`openmpi.Calls.another_thread_may_sum_after_a_jump_out_of_a_free_that_failed` fails without it.

An independent tester found nothing wrong with these two fixes. The first cases passed, as did 15 programs under Open MPI and 4 under MPICH. In one, a delete callback duplicates and then fails, three times in a row,
and another thread sums after each jump. A fifth under MPICH, which jumps out of an error handler, fails an assertion of the host's with or without the drop-in.
