# A finished MPICH job gave 1

An independent check of MPI programs at a site found it. If an exit handler that was registered before `MPI_Init` called `MPI_Finalize`, the job ended "without calling MPI_Finalize".

**Cause.** MPICH 5 tells its PMI server in an exit handler of its own, which had run by then.

**Fix.** A rank that has left the Gridcast job counts as finalized too. It leaves only when MPI closes the provider's endpoint.

**Test.** `jobs.AnMpiJob.for_mpich_has_finished_if_its_ranks_have_left_without_telling_pmi`.
