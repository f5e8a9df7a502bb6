# A folder that comes back during a fresh run can be written to (fixed for links)

**Found by** CI, under sanitizers.

**How it showed.** An old run's folder came back, by a symbolic link, just as a fresh run made its first save. The save was refused, but one of the old files had changed.

**Cause.** A claim checked the folder, synced it, and then wrote by its path. Making room for a checkpoint and removing older ones did the same.

**Fix.** A task that checks the folder resolves its links once, with `CheckpointFolder::resolved()`, and works there.

**What is left**, by reading. A mount or a renaming in that moment still changes what the path means, and can leave the other run unreadable or remove its checkpoint. That needs a descriptor of the folder under every call, which has not been tried. The fix has not been attacked.

**Test.** `jobs.OceanFiles.checkpoints_that_come_back_during_a_claim_are_not_overwritten` failed 33 of 36 times without the fix, and none of 36 with it.
