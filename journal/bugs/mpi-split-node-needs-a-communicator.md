# Where a node's ranks were on two machines, a long sum failed in a program that had used up its communicators

**How it showed.** An independent tester had a correct program hold all the communicators that MPICH allows. Its long sum failed.

**Cause.** [Each such sum](mpi-node-on-two-machines.md) made a communicator of its own, to keep its messages from those of other threads' sums.

**Fix.** All send on one copy of the world, which is made in `MPI_Init`. Each rank picks a tag that none of its other open calls has, and tells the other members.

**Test.** `such_a_sum_needs_no_communicator_to_spare`, in `tests/mpi/drop_in_test.py`, failed before under MPICH. `threads_make_such_sums_at_once` guards the tags.

**Cost.** Such a job has one communicator fewer. Each sum makes a short allgather in place of a split.

**Checked.** An independent tester had four threads make seeded sums at once on overlapping communicators, with a wildcard receive open. On three layouts under both hosts, the bits were those of a job with no split.
