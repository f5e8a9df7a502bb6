# A stale disk outranked a newer archive

**Found by** an independent check of the fixes to going back.

**How it showed.** The sources were an archive and the disk of a machine that had long been replaced. The run began from
that disk's newest.

**Cause.** A record's checkpoint always came first.

**Fix.** It does not if an archive's last, or a copy, was written after that record.

**Test.** `storage.AnArchive.IsChosenBeforeTheNewestOfADiskThatIsStale`.

**Cost.** Beside a backup that was put back, the archive's last is chosen too, until the run has archived another.
