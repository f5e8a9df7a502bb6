# Under MPICH, a rank ran on after MPI_Abort

An independent check of the clients found it under `--mpi mpich`. A model aborted for want of its forcing, and the call returned. The step was completed and saved, and the next attempt finished from it, with code 0.

**Cause.** MPICH 5 only tells its launcher, and counts on being killed at once. Fatal errors take the same way. Our launcher acts at its next tick, and begins with SIGTERM.

**Fix.** The launcher has MPICH call `abort()` there instead (`MPIR_CVAR_COREDUMP_ON_ABORT`), which holds without the drop-in too. The drop-in ends the job itself in `MPI_Abort`, so that its code is kept.
A faster kill by the PMI server lost, since it would still be a race.

**Test.** `provider.SideRoads.a_rank_does_not_run_on_after_an_abort_or_a_fatal_error`. It failed without the fix only with `OTHER_MPI`, as MPICH 5 is not in CI.

**Cost.** Under MPICH, a fatal error ends the job with 134, and may leave a core file.
