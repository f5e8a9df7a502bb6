# The library's barrier swallows a death

**Found by** an independent check of calls inside batches, under random faults.

**How it showed.** After a failed batch, a row started a sum in the next. One member was late, and died. The sum succeeded with 2 for 3. `b901ad5f` gives `membership_changed`.

**Cause.** As read from the code: `get_back_in_step()` waits only 1 s for its barrier, and the request then stands behind that. Nothing reads the barrier's later failure.

**Fix.** None yet.

**Test.** `jobs.ARowsRequestInABatch.tells_of_a_death_after_a_failed_batch`.
