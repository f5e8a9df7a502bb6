# Requests in a redone batch wait for each other

**Found by** an independent check of the changes to the client.

**How it showed.** Three ranks each started a sum with their left neighbour and then with their right, in a batch of the world. Another rank died. The three redid the batch, and hung. In `b901ad5f` they finished.

**Cause.** `get_back_in_step()` blocked in its barrier, even before a request.

**Fix.** A request waits for 1 s, and then stands behind the barrier. [The first bug's file](row-sum-in-a-failed-batch-hangs.md) has the cost.

**Test.** `jobs.BesideAFailedBatch.requests_round_a_ring_can_be_redone`.
