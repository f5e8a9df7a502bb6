# A node that was left out while it waited for a subgroup then spun

**How it showed.** A developer ran 200 fresh schedules of the `communicators` family. In one (seed 2007300135) a node was isolated, and then never went to sleep. A real one would have kept a core busy until it was admitted again.

**Cause.** [The search for circles of subgroups](subgroup-hung.md) asks for a decision by a flag, which only a decision cleared. So it outlived the incarnation.

**Fix.** The end of an incarnation clears it too, with the rest of that search's state.

**Test.** `faults.SeededSchedule.LeavesNoRequestForADecisionOverFromAnEarlierIncarnation` is that schedule, which spun without the fix.

**Cost.** None.

An independent tester found no fault by reading: the flag is raised only for blocked ranks, which the same step forgets. The test passed in 3 of 3 runs, and 32 real jobs under faults had no breach.
That tester did not run the test without the fix, or try to make a real node spin.
