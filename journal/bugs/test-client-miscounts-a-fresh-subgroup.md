# The test client lost step on a subgroup that started afresh

**How it showed.** Schedules 9000800565, 9000800994 and 9000801491 complained of "a mismatch, although the calls agreed".

**Cause.** The mismatch was real: one rank closed the subgroup while the others made a call, and closing is not in the history. The client finds its
place in the script by a communicator's next number, and counts on a subgroup's opening having taken 0. One whose members have all restarted, and which
[`reopen()` now finds](communicator-forgotten.md), starts afresh with no such call. A rank that was there from that start was then one step ahead of those that came later.

**Fix.** On such a subgroup the client makes a barrier first. No check, limit or seed has changed.

**Test.** `HalfSchedules.KeepInStepOnASubgroupThatStartsAfresh` has those three schedules, which failed before.

**Cost.** None.
