# A Fortran skip for a row's failure strands the columns

Open. An independent check of [the fix for Fortran's skips](fortran-skip-stops-or-strands-survivors.md) found that it came with that fix.

**How it shows.** A batch of the world has a row's call and then a column's, with no `outcome`. One row's call is refused, and the job hangs without a word. So it does after a death, if the program redoes the batch. Such a job used to stop with the failure's message.

**Cause.** By reading, that row skips the column's call, and waits for all ranks at the batch's end or in the next batch. The other rows wait for it in the column's call. It is of a kind with [a row's sum in a failed batch](row-sum-in-a-failed-batch-hangs.md).

**Test.** `jobs.ARowsCallAndThenAColumns.stop_the_program_if_the_first_is_refused` is expected to fail.
