# A barrier hung behind open sends

An independent check of MPI programs found it under `--mpi`. A rank with 300 open sends of 64 KiB never left `MPI_Barrier`, or under MPICH the receive of an `MPI_Ssend`.

**Cause.** The hosts inject empty messages, and the provider refused those once 16 MiB of short sends had been released. But the released ones were to be received only after the barrier.

**Fix.** An injected message is never refused. **Test.** `provider.SideRoads.a_barrier_and_a_synchronous_send_end_behind_open_sends`.

**Cost.** Empty messages that the host injects are no longer bounded. Each holds 2.5 kB until it has left.
