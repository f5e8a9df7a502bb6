# A row's sum after Fortran's begin_batch() stops the survivors

**Found by** an independent check of the clients.

**How it showed.** A timestep had a sum along the row, with no `outcome`, between `begin_batch()` and `end_batch(outcome)` of the world. One death stopped every survivor with `ERROR STOP`. The manual says that calls inside need no `outcome`.

**Cause.** [The earlier fix](fortran-skip-stops-or-strands-survivors.md) covers only a batch with a body. Without one, `gridcast_leave_failure_to_batch()` leaves only a provisional failure to the batch.

**Fix.** The thread's innermost batch that can pass the failure on keeps it. Its end then abandons it for that reason, as the end of a body does.

**Cost.** In C and Fortran, beginning and ending a batch each take one more lock. That was not timed.

**Test.** `jobs.ABatchWithNoBody.outlives_one_with_a_sum_along_the_row`.
