# A skipped call matches one outside the batch

**Found by** an independent check of the changes to the client.

**How it showed.** A death failed a batch of the world, and one rank skipped a sum along its row. The row then counted its cells, outside any batch. That rank got 2001 for 3, and the row stayed one call apart. `b901ad5f` does the same.

**Cause.** Only a call inside a batch is preceded by the barriers of `client/inner_calls.hpp`. One outside takes the number that its rank has skipped.

**Not fixed.** After a failed batch, a call outside would have to get back in step too.

**Test.** `jobs.BesideAFailedBatch.a_sum_outside_does_not_match_one_that_was_skipped`.
