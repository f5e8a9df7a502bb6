# A row's sum inside a failed batch hangs the job

**Found by** an independent check of the bindings.

**How it showed.** A batch of the world had an exchange, and then a sum along the row, in a job without checkpoints. A node of the other row died. One rank skipped the sum and redid the batch, while its row waited in the sum.

**Cause.** Ranks get different distances in a batch that fails, and the row's call is no part of it. Only a restore brings other communicators back in step.

**Fix.** None yet. Such a call could fail with the batch, or be refused.

**Test.** `jobs.AModelOutlivesADeath.with_a_rows_sum_inside_a_batch`, a known issue.
