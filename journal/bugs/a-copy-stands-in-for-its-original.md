# A copy stands in for its original, and a backup takes the run back

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** A run's folder was copied to two other machines, and stayed in use. Later one copy was stale, the other was put back from a backup, and the original was unmounted.
The run went back to the backup's step, with no warning. If the original is not kept, that restore is refused.

**Cause.** `disk/copy-of-NAME` stays for ever, and `Listing::add_to()` always counts it. So one folder answers for two disks of one set, none seems to be missing, and the backup votes.

**Not fixed.** A folder should not answer for its original in a set that has its own name.

**Test.** `AFolderThatWasHandedRound` in `tests/jobs/moved_runs_test.py` is expected to fail.
