# The archive kept a rejected state after a restart

**Found by** an independent check of the fixes to going back.

**How it showed.** The copy after going back failed, and the run was resumed again. The archive's last was then not due
for an hour.

**Cause.** Only the attempt that went back could tell that the run had left that state.

**Fix.** The last request's file stays on the disk. An archive whose last is from before it is due at once.

**Test.** `storage.AnArchive.ThatMissedAGoingBackIsDueInTheNextJob`.

**Cost.** Up to one more copy for each request, and one more listing for each record. After a backup is put back there
is no such file, so the same fault can still leave the archive an interval behind.
