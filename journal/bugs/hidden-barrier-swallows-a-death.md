# The library's barrier swallows a death

**Found by** an independent check of the core, which saw the log's line, and by one of calls inside batches, under random faults.

**How it showed.** The log said that a rank "never checked a failure" of a barrier that its program had not made. If that failure was a death, the request behind the barrier succeeded without the dead rank, and no call on its communicator told of the change.
A row's sum gave 2 for 3, where `b901ad5f` gives `membership_changed`.

**Cause.** `start()` waits for the library's barrier for only 1 s. Nothing looked at an outcome that came later.

**Fix.** The node makes a change that fails such a barrier due in the call behind it. The barrier's own failure is never logged.

**Test.** `InnerCalls.InABatchThatIsRedoneTellOfADeath` and `jobs.ARowsRequestInABatch.tells_of_a_death_after_a_failed_batch`. The log's line has no test.
