# Two threads could both set up a communicator's twin

**How it showed.** A developer found it, by reading. It is not known to have harmed a job.

**Cause.** Threads may call `MPI_Comm_create_group` on one parent at once. `Twin::bind` asked whether the twin was set up only before it took
its lock. So the second thread wrote the rank and the size again, while the first might be reading them.

**Fix.** It asks again under the lock.

**Test.** `only_one_of_two_threads_sets_up_a_new_parents_twin`, in `tests/mpi/drop_in_test.py`, holds the first thread inside the set-up. It failed
under both hosts with the second check taken out.

An independent tester read the test, which passed under both hosts. Load cannot fail it, though it could keep the threads from meeting.

**Cost.** None.
