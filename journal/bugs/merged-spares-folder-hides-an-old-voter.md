# A spare machine's folder, merged into an earlier release's, hides that disk

**Found by** an independent check of the operator's tools.

**How it showed.** `b901ad5f` ran `--grid 3x2 --spares 2` on three machines, and was stopped at a checkpoint. Its folders were copied, and the spare machine's merged into another.
This release then waited, saying "only 1 of the run's 2 disks are here". That happened in all four runs in which the spare's disk had the higher name, and not in the fifth. A run that this release made goes on.

**Cause**, as read. `CheckpointFolder::list()` takes the highest name in `disk/`. A record with no seal, beside only one voter's name, is not seen to be a copy, so the voter's name is ignored.

**Fix.** A folder whose voter's name is not its highest counts as merged, like one with two voters' names. So it is a copy of that voter, and takes a new name when it is claimed.

**Test.** `storage.MergedFolders.CountThoughADiskWithoutAVoteHasTheHigherName`. Its records are originals, which show no copy either.
