# A dropped batch keeps the number of a skipped call

**Found by** an independent check of calls inside batches, with random exceptions.

**How it showed.** Rank 0 skipped a world sum in a duplicate's batch, and then dropped a batch of the world. In the next, its row's count succeeded with 2001 for 3. With a column's count the job hung.

**Cause.** As read from the code: the node moves the dropped batch past the skipped number, but the library hears of that only with an outcome. Until then `Numbering::outer_batch()` gives its next batch the number that the others gave the dropped one.

**Fix.** None yet.

**Test.** `jobs.AfterAMovedBatch.a_count_does_not_match_a_sum_of_the_batch_before`.
