# A skipped call matches one in another communicator's batch

**Found by** an independent check of the core.

**How it showed.** A death or an exception failed a batch of a duplicate of the world, and one rank skipped a sum along its row. The row next counted its cells in a batch of the world.
That rank got 2001 for 3, and the others 2001 for their first sum, all as successes. The row stayed one call apart, and after the exception the job hung.

**Cause,** by reading. `Numbering::upset_of()` asks only whether the present outer batch's own communicator has had a failed batch. So no barrier comes first, and both calls bear the same mark.

**Fix.** An inner call's mark now holds the outer batch's communicator, so the two calls differ. The failure names every caller's outer batch, and the later call [passes over it](skipped-call-matches-one-outside-the-batch.md).

**Test.** `jobs.AfterASkippedCall.a_sum_in_another_communicators_batch_is_right`, beside its controls.
