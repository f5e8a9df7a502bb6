# `--keep` counted the newest checkpoint

**Found by** an independent check of going back, backups and archives.

**How it showed.** With saves rarer than `--keep-interval`, `--keep 1` left nothing older.

**Cause.** Each checkpoint is kept as it is written, and the thinning counted that one.

**Fix.** The newest is left out of the count, and each new checkpoint thins out, kept or not.

**Test.** `storage.KeptCheckpoints.AreTheLastFewAndOutliveAnyOneDisk`, which had demanded the wrong count.

**Cost.** Such runs use the room for one more checkpoint, as the manual always said.
