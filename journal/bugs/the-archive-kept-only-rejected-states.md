# After going back, the archive had only the rejected states

**Found by** an independent check of going back, backups and archives.

**How it showed.** The copy that was due had an old stamp, and was thinned out at once. A run that then began from the
archive restored the bad state.

**Cause.** The archive went by the checkpoints' stamps.

**Fix.** A description has a turn: see [the order of older
checkpoints](../decisions/older-checkpoints-follow-the-runs-history.md). And an archive whose last is of a state that
the run has left is due at once.

**Test.** `storage.AnArchive.TakesTheStateToWhichTheRunHasGoneBackAtOnce`.

**Cost.** One more copy after going back.
