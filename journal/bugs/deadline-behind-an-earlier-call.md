# A call that stood behind an earlier one succeeded long after its deadline

**How it showed.** In an independent check of the promises (seed 500167 of `deadlines`), two ranks started a call with no deadline, and then one with 200 ms. The third made both 2.9 s later.
Both calls succeeded, and nobody was named.

**Cause.** A recovery looks only at a communicator's first open call, so the second's deadline asked for none until the first had ended. Another communicator had just missed a deadline, as the
flight recordings show, so the node then had to wait for [a cool-down](../decisions/repeated-failures.md). The call ran meanwhile.

**Fix.** A call whose deadline has passed by the time that it comes first is never begun. So it is still open when the recovery comes, which fails it and names the late rank.

The outcome still comes only after the earlier call's. It cannot come sooner, since a communicator completes in order, and a call with no deadline may not be failed for being slow.

**Test.** `engine.LateRank.IsNamedThoughTheCallStoodBehindAnEarlierOne`, in which the call succeeded before.

**Cost.** Such a call now always fails and takes a recovery, also where all had called in time and only the earlier call was slow. It used to get through during a cool-down.

An independent tester ran real jobs of queued calls with mixed deadlines, beside a communicator that kept failing. At `e07fd12`, 62 of 205 calls succeeded though a rank was long late. With the fix none of 471 did,
no outcomes differed, and each failure with a rank that late named somebody. Seed 500167 passed. No older test was changed.
