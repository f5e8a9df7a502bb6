# A node that was left out while it waited for a subgroup then spun

**How it showed.** A developer ran 200 fresh schedules of the `communicators` family. In one (seed 2007300135) a node was isolated, and then never went to sleep. A real one would have kept a core busy until it was admitted again.

**Cause.** [The search for circles of subgroups](bug-subgroup-hung.md) asks for a decision by a flag, which only a decision cleared. So it outlived the incarnation.

**Fix.** The end of an incarnation clears it too, with the rest of that search's state.

**Test.** `faults.SeededSchedule.LeavesNoRequestForADecisionOverFromAnEarlierIncarnation` is that schedule, which spun without the fix.

**Cost.** None.
