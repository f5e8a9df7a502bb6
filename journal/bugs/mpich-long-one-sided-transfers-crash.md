# Under MPICH, two long one-sided transfers crashed a rank

An independent check of MPI programs found it under `--mpi mpich`. Two puts of 16 KiB between fences were enough.

**Cause.** Without remote memory, MPICH 5.0.2 sends a long one-sided message in pieces. If it has to wait its turn, its first piece is packed over its header.

**Fix.** The provider offers MPICH remote reads, so the target reads such a message. It gives no region to write in, and MPICH therefore goes on making its windows of messages.
Its native windows would need ordered writes and a counter for each, and were not tried.

**Test.** `provider.SideRoads.several_long_one_sided_transfers_may_be_on_their_way`. It failed without the fix only with `OTHER_MPI`, as MPICH 5 is not in CI.

**Cost.** Each rank opens two more of Gridcast's communicators.
