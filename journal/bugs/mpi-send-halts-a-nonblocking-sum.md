# A long MPI_Send halted an open MPI_Iallreduce

An independent check of MPI programs found it under `--mpi openmpi`. The job hung if the receiver waited for the sum first.

**Cause.** The blocking send of `mtl ofi` polls only libfabric, and nonblocking collectives move only in Open MPI's general poll.

**Fix.** The drop-in replaces that send in Open MPI's table with a nonblocking one and a wait. So `MPI_Sendrecv` and the host's blocking collectives are mended too.
It packs a datatype with gaps itself, since 4.1.4 never frees a type that a request has held.

My first version asked each type for its envelope. The host's own collectives send types that have none, and `MPI_Dist_graph_create` failed.
It also polled inside the answer to an `MPI_Compare_and_swap`, which holds a lock, and two of MPICH's tests hung. That answer now keeps the host's send (`ranks_may_swap_one_cell_at_once`).

**Test.** `provider.SideRoads.a_nonblocking_sum_goes_on_while_its_rank_waits_in_a_send`.

**Cost.** A request for each blocking send.
