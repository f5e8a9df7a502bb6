# A later call gave `evicted` while an earlier one was still open

**How it showed.** An independent check of the promises saw it twice, in the job of its seed 420021, among 36 jobs. That breaks the promised order (O1). No data was wrong.

**Cause.** Once one outcome, or `abandon()`, had shown that the incarnation was over, `Session::issue()` failed a new call at once. The outcomes of earlier
calls could still be on their way, or be held back until a custom operation had returned. `24e4f93` has the same code.

**Fix.** Such a call, whether `evicted` or `isolated`, waits in line behind its communicator's open calls, and fails as soon as the last of those has its outcome.

The other places that conclude a call without the node were read for the same mistake. A refused call goes through the node, in order. When the node ends, or a rank takes its calls
back from a stopped leader, all are concluded by number. A subgroup's name that is spent fails call 0, which has none before it. A thread that `exit()` has interrupted gets `evicted` for every call alike.

**Test.** `jobs.Order.a_call_after_an_eviction_does_not_overtake_one_that_is_still_open`, on a leader and on a local rank. A custom operation keeps the first call open. Without the fix, both later calls were over before it.

**Cost.** A call after an eviction waits for an earlier call's custom operation to return, as it would have before the eviction.

**Checked.** An independent tester kept up to eight requests open while a node abandoned its incarnation or was stopped, in six jobs. No call overtook another, no sum was wrong, and nothing hung. A new call was seen to wait in line 17 times.
Two such jobs on the earlier code showed no overtaking either, and the job of seed 420021 was not run again. The same change gave a signal handler's test its limit of 8 s back, which is stricter, and held in 7 of 7 runs on a crowded host.
