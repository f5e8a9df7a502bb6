# Going back was ignored in silence

**Found by** an independent check of going back, backups and archives.

**How it showed.** The source lay only on the disk of a machine that had been replaced. Its command gave 0, and the run
went on from the bad state.

**Cause.** Each disk forged a record with a stamp just after its own newest. A stale disk's forgery lost to the others'
true records.

**Fix.** [Going back is a request](../decisions/going-back-is-a-request.md), which disks that lack the checkpoint record
too. The founders restore it from whichever disks have it, or refuse and say what they lack.

**Test.** `jobs.ARequestToGoBack.to_a_checkpoint_that_only_a_disk_of_long_ago_has`, and
`to_a_name_that_no_disk_has_is_refused`.

**Cost.** With two places and a standby, the source and both voters cannot all have a place. That run refuses, and
advises a copy.
