# Where a node's ranks were on two machines, a long sum hung MPICH's MPI_Finalize

**How it showed.** An independent tester made one long sum over UCX's TCP. All ranks got it, and 8 jobs of 8 then hung, against 6 for the host alone.

**Cause.** [Such a sum](mpi-node-on-two-machines.md) goes through the host, which [has a flaw](mpich-hangs-in-finalize.md) once anything has been sent. The drop-in mended that only where its exchanges went through the host.

**Fix.** It now keeps UCX answering in any job with such a node too.

**Test.** `such_a_sum_leaves_nothing_in_the_host_that_hangs_finalize`, in `tests/mpi/drop_in_test.py`, hung before under MPICH.

**Cost.** In such a job, endpoints close one after another.

**Checked.** An independent tester reran the case, with and without a summary, and 8 jobs of 8 ended.
