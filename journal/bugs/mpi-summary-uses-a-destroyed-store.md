# The drop-in's summary fails an MPICH job that finalizes at exit

**Found by** an independent check of the drop-in.

**How it showed.** With `summary` on, a global's destructor called `MPI_Finalize`. MPICH's launcher ended with 255.

**Cause.** The static `Store` in `launcher_allgather()` has been destroyed by then, so the launcher is sent freed bytes.

**Fix.** The store is never destroyed.

**Test.** `jobs.FinalizingAtExit.the_summary_does_not_fail_a_job_of_mpich`.
