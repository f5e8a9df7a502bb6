# Nodes that stall together retired together, with too few spares

**Found by** reading [how nodes retire](../decisions/retiring.md), and then brought about.

**How it showed.** A named run had one spare and `retire-below`. Two nodes kept stalling at the same moments, between saves. Both retired, and calls then waited for a restart. A node should stay for as long as the job lacks a spare for it.

**Cause.** In `retire_if_stalls_cost_more()`, each node decided alone, by a map in which the spare was still free. By reading, a rank and its partner can go together likewise, and the run must then read its disks.

**Fix.** Such a node asks for a decision, whose verdict names one of all that ask. Only that one ends, and the next may ask once a call has succeeded after the restore. That costs one more recovery for each.

**Test.** `jobs.NodesThatStallTogether.retire_only_as_far_as_there_are_spares`, and `StallingNodes.SeveralThatStallTogetherRetireInTurnAndTheCheckpointOutlivesThem`.
