# A skipped call blames a hidden barrier

**Found by** an independent check of the core, in jobs under random faults.

**How it showed.** A rank skipped a sum along its row in a failed batch, and redid the batch at once. The others' blocking sum gave `mismatch`: "allreduce on ranks 1, 2 but barrier on rank 0".
The manual says `refused`. If the batch was abandoned, Python lets that `Mismatch` out of the `with`, so a loop that redoes refused batches ends those ranks.

**Cause,** by reading. The barrier of `get_back_in_step()` takes the skipped number before a recovery has looked for skippers, and is then compared like any call.

**Fix.** The evidence says which calls follow a failed batch. A mismatch between those and a call of that batch becomes the skipped call's refusal, which names them.

**Test.** `jobs.AfterASkippedCall.the_call_that_was_skipped_is_refused`.
