# A skipped call's refusal hides a needed restore

**Found by** an independent check of the core, in jobs under random faults.

**How it showed.** A rank abandoned a batch, and skipped a sum along its row. Later a node died. The row's next sum, outside any batch, gave `refused` on that rank, and `restore_needed` on the others.
The manual's loop exits on any error but the latter.

**Cause,** by reading. A number that failed before its era ended keeps that failure. `CommTable::issue()` hands it out without its `outer_batch`, so the rank does not pass over the number.

**Fix.** A call of an earlier era that would [pass over](skipped-call-matches-one-outside-the-batch.md) its number's failure gets `restore_needed`.

**Test.** `jobs.AfterASkippedCall.a_death_gives_restore_needed`.
