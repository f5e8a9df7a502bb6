# A named MPI run stalled after a loss in MPI_Init

An independent check of the launcher found it. One of two machines stood still while the ranks waited in `MPI_Init`'s barrier, and then died. The attempt had no majority, and stayed for good.

**Cause.** A named run hears of a loss from its map, or from nodes that lack a majority. A node says so only while all its ranks are in calls, and that barrier goes through the launchers.

**Fix.** An MPI attempt also ends if a machine with ranks is lost or vacant, unless this machine's nodes are well. So a cut of the launchers' own network alone still ends nothing.
A new field in the nodes' status would tell sooner of a machine that stays silent, which now takes 15 s.

**Test.** `jobs.TheStartOfAnMpiRun.is_made_again_if_its_majority_is_lost_while_ranks_wait_in_mpi_init`.
