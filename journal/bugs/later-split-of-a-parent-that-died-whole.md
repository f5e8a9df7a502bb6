# A later split outlasts a restore if its whole parent has died

**Found by** the author of the fix for [other such splits](some-later-splits-outlast-a-restore.md), in looking for its gaps.

**How it showed.** The ranks of each node had a communicator, which they split anew after a save. One node died. Its newcomers reopened the later teams, and ended with other sums and exit code 0.

**Cause.** Only the parent's ranks know that the teams have changed since the save.

**Fix.** All nodes list every split, so [they now note the change](../decisions/a-restore-closes-changed-names.md).

**Test.** `jobs.SplitsAcrossARestore.go_back_if_the_whole_parent_has_died`.
