# Stops counted against an MPI model that finds its own restart files

**Found by.** An independent check by a user's steps.

**How it showed.** After three clean stops of a run without `--prepare`, one crash gave it up: "4 attempts in a row have failed". Each stop also lengthened the wait before the next attempt.

**Cause.** Attempts since the last checkpoint count as in vain, and an MPI program leaves none.

**Fix.** With `--mpi`, only attempts in a row that failed early count.

**Tests.** `jobs.ANamedMpiRun.without_a_prepare_*`.

**Cost.** Without `--prepare`, a model that always fails after ten minutes or more is tried for ever, since nothing shows whether it gains steps.
