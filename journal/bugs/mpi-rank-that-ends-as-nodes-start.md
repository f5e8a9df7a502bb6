# The drop-in aborts a job whose rank ends as the nodes start

**Found by** an independent check of the drop-in.

**How it showed.** A program left `MPI_Finalize` to an exit handler. An idle rank returned from `main()` just as others made the job's first long sum. It died "with a call open", under both hosts.

**Cause.** The drop-in's standby thread was in its own `duplicate()`, which counts as an open call when `exit()` begins.

**Fix.** That call borrows nothing of the program's, so `exit()` now lets it go on.

**Test.** `jobs.FinalizingAtExit.a_rank_may_end_while_the_nodes_start`. A long emulated latency widens the window from a few milliseconds.
