# A dropped batch keeps the number of a skipped call

**Found by** an independent check of calls inside batches, with random exceptions.

**How it showed.** Rank 0 skipped a world sum in a duplicate's batch, and then dropped a batch of the world. In the next, its row's count succeeded with 2001 for 3. With a column's count the job hung.

**Cause.** The node moves the dropped batch past the skipped number, but the library hears of that only with an outcome. Until then `Numbering::outer_batch()` gives its next batch the number that the others gave the dropped one.
And the node kept the old number as that of the last abandoned batch, so it never refused a call that the rank had skipped there.

**Fix.** The node moves that number too.
A batch can move only if another communicator's has failed since its own communicator's last success. If such a batch is dropped, the thread's next call that needs its number waits for its outcome.
Having the node translate the number was weighed. But the node cannot know it either while a slow rank has yet to make the skipped call.

**Cost.** That call, even a `start()`, waits for the batch's members, under the batch's deadline and not its own.

**Test.** `jobs.AfterAMovedBatch.*` and `InnerCalls.AfterTwoDroppedBatchesMatchNoneOfThem`.
