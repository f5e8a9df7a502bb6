# The ocean overwrote every checkpoint when one rank's were away

**How it showed.** After 2,000 steps, one rank's files were moved aside, as on a disk that is not mounted. The next run began at step 0 and replaced the other ranks' files.

**Cause.** A missing part counted as no checkpoint. That was [thought harmless](ocean-overwrites-checkpoints.md), since the same bits are computed again. But they may have taken days.

**Fix.** A kill leaves the ranks at most one checkpoint apart, and damages no file. So the model stops, and names the files, if any rank is further than that beyond the newest common step, or if there
is no common step and a file is damaged. One lost file of the newest checkpoint still sends all back by one, since the next save writes the same bytes. The folder is made only after that decision.

If every rank's folder is away, the run looks fresh and cannot be told from one. So each save also reads the file that it is about to replace, and refuses a later step or another run's.

**Tests.** In `jobs.OceanFiles`, the five about files that are away, old, damaged or back in mid-run fail without the fix. `checkpoints_of_version_1_still_open` reads files that `82ee616` wrote.

**Cost.** One more read for each save. The format is unchanged. A node that comes back with an empty disk of its own now stops the job.
