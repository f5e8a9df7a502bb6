# A copy stood in for its original, and a backup took the run back

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** A run's folder was copied to two other machines, and stayed in use. Later one copy was stale, the other was put back from a backup, and the original was unmounted.
The run went back to the backup's step, with no warning. If the original is not kept, that restore is refused.

**Cause.** `disk/copy-of-NAME` stayed for ever, and always counted. So one folder answered for two disks of one set, none seemed to be missing, and the backup voted.
The same mistake was in the disks of spares, in the choice of a first record's voters, and in the choice of the disk that a second copy is of.

**Fix.** A folder has one place in a set: its own name if that is there, or else its original's (`FolderNames::place_in()`).
That alone would let a copy that was later dropped from the set answer for its original again. So `copy-of-` also goes once the folder's own name is confirmed.

**Tests.** `AFolderThatWasHandedRound` in `tests/jobs/disks/moved_runs_test.py`, and `Copies.ThatHaveBecomeDisks*` and `AFolder.AnswersForOneDiskOfASet` in `tests/storage`.
`tools/check-model backups 1` catches the planted bug `folder-answers-for-two-disks`.

**Cost.** Such a run waits for its missing disk, or for `--lost-disks`.
