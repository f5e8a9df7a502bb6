# A Fortran skip for a row's failure strands the columns

An independent check of [the fix for Fortran's skips](fortran-skip-stops-or-strands-survivors.md) found that it came with that fix.

**How it shows.** A batch of the world has a row's call and then a column's, with no `outcome`. One row's call is refused, and the job hangs without a word. So it does after a death, if the program redoes the batch. Such a job used to stop with the failure's message.

**Cause.** That row skips the column's call, and waits for all ranks at the batch's end or in the next batch. The other rows wait for it in the column's call. It is of a kind with [a row's sum in a failed batch](row-sum-in-a-failed-batch-hangs.md).

**Fix.** A batch takes over another communicator's failure only if the skip can leave nobody waiting. That is so if the failure ends all calls, as `restore_needed` and an eviction do. It is also so if each of the
rank's communicators, but for the batch's own, lies within the one that failed. Any other failure stops the program with its message, as it did before.

To stop for every such failure would be simpler, but would end models that have only rows, which survive. A communicator that the skipped part would have made is not foreseen.

**Cost.** Without checkpoints, a model that has rows and columns stops when a death fails a row's call without `outcome`, even if no column's call follows.

**Since then**, [a skipped call no longer hangs](row-sum-in-a-failed-batch-hangs.md). So a batch of all ranks takes over any failure, and that cost is gone.

**Test.** `jobs.ARowsCallAndThenAColumns`.
