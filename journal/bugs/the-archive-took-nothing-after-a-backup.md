# The archive took nothing after a backup was put back

**Found by** an independent check of the known limits.

**How it showed.** The run saved for ten intervals, and only its log said that nothing was archived.

**Cause.** Its attempts' numbers were lower than those in the archive, which went by stamps, so the copy was refused.

**Fix.** See [the order of older checkpoints](../decisions/older-checkpoints-follow-the-runs-history.md).

**Test.** `storage.AnArchive.ThatIsAheadOfABackupThatWasPutBackTakesTheRunsNextCheckpoints`.

**Cost.** The copies from before the backup was put back are thinned out in their turn.
