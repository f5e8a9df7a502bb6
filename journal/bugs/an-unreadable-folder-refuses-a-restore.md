# One unreadable folder refused a restore that the copies could serve

**Found by** an independent check of checkpoints on disk.

**How it showed.** One machine's `checkpoint-` folder had lost its permissions, or was a file. The restore was refused, though the other disks had every part.

**Cause.** The search for other ranks' parts forgave a file that it could not read, but not a folder.

**Fix.** Such a folder counts as empty. If a rank cannot list the run's own folder, that disk is absent: it takes no claim and no record, and the others must be a majority.
The restore then succeeds. Each flush is still refused while a rank sits there, as for any disk that fails, and saves go to memory.

**Test.** `AFolderOfParts.ThatCannotBeReadIsMadeUpByTheCopies` in `tests/storage`, and `jobs.AFolderThatCannotBeListed`.

**Cost.** None.
