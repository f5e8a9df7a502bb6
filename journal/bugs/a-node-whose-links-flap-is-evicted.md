# A node whose links flapped was evicted

**How it showed.** An independent check of [the hold-down](recurring-faults-freeze-the-job.md) cut all the links of one or three nodes for under 2 s, again
and again: together, in turn, or the only one that was left. Up to 19 of 20 simulated jobs evicted a node. Before the hold-down none had. The schedules
excused such evictions.

**Cause.** A link that a survey could not get round was given up at its third fall. And it kept falling, since it was judged by the ways round
that the old map had, which were flapping or cut as well.

**Fix.** While either end has found a link needed, only the suspicion timeout drops it. A short outage loses none of its messages, so the wave
waits for it and need not begin again.

**Test.** `RecurringFaults.NodesWhoseLinksAllFlap*`, which both failed before. The schedules no longer excuse a node that is always in reach. None of
the check's jobs evicts a node now, nor do the first 750 schedules. Of four real jobs, one did. One of its flapping links ended at a member that kept pausing. The launcher
gives its orders in turn and waits for such a member, and the recording shows links that stayed cut for 3 s. Three more, with that member elsewhere, evicted nobody.
A later independent check only read the fix, and found nothing.

**Cost.** A needed link that is cut for good during a recovery takes the suspicion timeout to drop, where it took under a second. A node that stays
may delay the others for longer than its eviction did.

**Cuts for longer than the timeout.** The node could still be evicted, since a needed link was given up at its first timeout, as if the neighbour had stalled. A node that stalls now says so
itself, and a timeout only doubles the link's next one, [while the node is heard by some link](a-death-behind-a-flapping-link-is-noticed-late.md). It is given up only at its third fall in a row without having worked for a whole timeout between.
That is what ends the wait for a link that passes hellos and nothing longer. `jobs.FaultsInTurn.a_node_stays_*` failed before, and passes.
