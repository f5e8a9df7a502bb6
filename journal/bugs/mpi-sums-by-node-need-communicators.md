# Sums by node hung beside MPI_Comm_idup, and used up MPICH's communicators

An independent check of MPI programs found both under `--mpi`, with two ranks a node. A communicator's first short sum split it twice, in hiding.
Open MPI makes communicators in turn, so an open `MPI_Comm_idup` blocked that split. MPICH ran out at the program's 682nd communicator.

**Fix.** The drop-in sums with messages, on the one communicator that it makes in `MPI_Init` (`by_node.cpp`). The tag comes from the communicator's twin, and each message has the twin's whole number, so threads' sums cannot be mixed in silence.
Sharing the hidden communicators among those of the same ranks lost: threads may use them at once, and the first would still be made in hiding.

**Tests.** `provider.SideRoads`: `a_first_short_sum_ends_beside_comm_idup`, and two of the sums' values. MPICH 5 is not in CI, and there a script with 1,100 communicators passed.

**Cost.** With several ranks a node, a short sum of floats may round otherwise than in 0.4.0.
