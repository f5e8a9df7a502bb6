# Some splits of a later step outlast a restore

**Found by** an independent check of the fix for [reopen() giving a later split](reopen-gives-a-split-of-a-later-step.md).

**How it showed.** Three programs that split anew between a save and a death ended with other sums than without the death, and exited with 0.

**Cause.** Each rank compares only its own part with its former one, under the parent's id. Nothing is found if the parent is new or the rank had no part. What dead ranks had found is lost with them.

**Fix.** Every rank of the parent keeps, by path, a digest of all the teams of the last split, and compares the next with it. Colours and keys count only by the teams that they give.
A newcomer learns the digests from the claims of its restore. To count an unknown digest as a change would let an unchanged split lapse at a second death.
One case is left, in which [the whole parent dies](later-split-of-a-parent-that-died-whole.md).

**Cost.** A claim takes 16 bytes and not 8, and a split sorts its parent's ranks once more. In a job with checkpoints, a rank keeps one map entry for each distinct path that it has split.
A split also lapses if its namesake of other teams was closed before the save.

**Test.** The `go_back` tests of `jobs.SplitsAcrossARestore`, and `engine.ReopenOrSplit.ANewcomerTellsWhetherALaterSplitHasOtherTeams`.
