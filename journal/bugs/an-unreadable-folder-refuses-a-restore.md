# One unreadable folder refused a restore that the copies could serve

**Found by** an independent check of checkpoints on disk.

**How it showed.** One machine's `checkpoint-` folder had lost its permissions, or was a file. The restore was refused, though the other disks had every part.

**Cause.** The search for other ranks' parts forgave a file that it could not read, but not a folder.

**Fix.** Such a folder counts as empty. The run's own folder is another matter: if a rank cannot list that, `gridcast run` still refuses the restore.
That is open, and `AFolderThatCannotBeListed` in `tests/jobs/run_folders_test.py` shows it. No fix was tried: such a disk takes no claim either, so its ranks would have to move first.

**Test.** `AFolderOfParts.ThatCannotBeReadIsMadeUpByTheCopies` in `tests/storage`.

**Cost.** None.
