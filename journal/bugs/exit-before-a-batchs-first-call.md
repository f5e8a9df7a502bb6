# An exit before a batch's first call gave `mismatch`

**Found by** an independent check of the core.

**How it showed.** A rank exited with 0 inside a batch in which it had made no call. The others got `mismatch`, where the manual says `refused`.

**Cause.** A node learns of a batch only from its first call, so it took the rank's leaving for a call outside one.

**Fix.** The session lists its open batches, and refuses each that is still empty before it leaves.

**Cost.** None.

**Test.** `AbandonedBatches.an_exit_before_the_first_call_has_the_batch_refused`.
