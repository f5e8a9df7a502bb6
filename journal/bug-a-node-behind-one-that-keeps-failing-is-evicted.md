# A healthy node behind one that kept failing was evicted (partly fixed)

**How it showed.** An independent check of [the second fix for recurring faults](bug-recurring-faults-freeze-the-job.md) restarted node 3 of a line of five every 1.5 s.
Node 4 was evicted, though it was never out of reach for as long as a second. So it was when node 3 stalled twice for 3.5 s, and both had long been running again.
Before that fix it had stayed. The schedules of halves had met this too, and had been changed to allow it.

**Cause.** A node that fails twice is shunned, and only a survey with no majority lifted that. One that merely missed the nodes behind it did not.

**Fix.** A survey that misses a member and all of that member's neighbours lifts it too (`HoldDown::Lack`). It does so twice in a recovery at most,
or nodes that fail in turn could again leave no wave the time to end.

**Test.** `RecurringFaults.ANodeBehindOneThat*`, which both failed before. The schedules of halves again let nobody be evicted, and none was in 5,000 fresh ones.

**Cost.** Where a node may lie behind others, a recovery can wait through three more of their failures before it goes on without them all.

**Still open.** If other faults draw the recovery out, the two pardons are used up, and the node behind is evicted after all. One member that keeps pausing for a second is enough.
`jobs.FaultsInTurn.a_node_stays_behind_one_that_keeps_dying_in_a_long_recovery` is expected to fail. No further fix has been tried.
