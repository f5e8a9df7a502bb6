# A flush confirmed a checkpoint that a replaced disk lacked

**Found by** an independent check of checkpoints on disk.

**How it showed.** A machine came back with an empty disk. `restore()` and `flush()` succeeded, but that disk got no part. A power cut that cost one more disk lost the run.

**Cause.** A checkpoint counted as unwritten after a death only if the ranks' phases differed, and a newcomer is as idle as the rest. Also, a job's first
record made every disk in use a voter, and logged "is confirmed on disk", whatever that disk held.

**Fix.**
- Any newcomer makes the checkpoint unwritten.
- A flush looks whether each rank's files are still there, since a disk can be emptied under a rank that lives. It goes by their names alone.
- A job's first record keeps the sets of disks that it found. A disk joins only by a record that follows its parts.
- That alone would leave the run one voter short until its second or third save. So a first restore that finds other disks ends with a flush. If that fails, the restore still succeeds.

**A wrong turn.** With that rule the model failed at once: an old attempt confirmed on a disk to which a newer one had moved. The model lacked the claim
that the code makes before every part. It had passed only because sets used to shrink at each start. It also stopped catching two older planted bugs, which need
many changes of sets. Sets still change at a start before the first checkpoint, so the model now has that case too.

**Tests.** `ANewDisk.*` in `tests/storage`. `disks.pml` catches `disk-votes-without-its-parts` and `flush-passes-over-a-new-disk`.

**Cost.** Each poll of a flush looks up two names. A first restore on changed disks also takes the time of one write.
