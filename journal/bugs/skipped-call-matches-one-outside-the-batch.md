# A skipped call matches one outside the batch

**Found by** an independent check of the changes to the client.

**How it showed.** A death failed a batch of the world, and one rank skipped a sum along its row. The row then counted its cells, outside any batch. That rank got 2001 for 3, and the row stayed one call apart. `b901ad5f` does the same.

**Cause.** Only a call inside a batch is preceded by the barriers of `client/inner_calls.hpp`. One outside takes the number that its rank has skipped.

**Fix.** An inner call's signature has a mark, so it matches no call outside. A call outside that fails on a number which its rank has skipped is issued again with the next.
Barriers would not do. A rank that returns cannot know that they are due, and they would change `successes()` where no batch has used the communicator.

**Cost.** A call that some members make inside a batch, and others outside, now gives `mismatch`. After a failed batch or its own return, a rank copies each call's arguments. That was not timed.

**Still open.** A call cannot move once a later one has the next number: `two_requests_outside_do_not_match_each_other`.
Nor does a batch, a split, or a call that gets `membership_changed`. Only the rank that skipped has that failure, and it is back in step only if it makes the call again.

**Test.** `jobs.BesideAFailedBatch.a_sum_outside_does_not_match_one_that_was_skipped` and `InnerCalls.ThatARankHasSkippedMatchNoneOutsideTheBatch`.
