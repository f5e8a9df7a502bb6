# Copies share one name where no birth times are told

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** A shared folder was copied to each machine, on ramfs. With two machines, either disk alone passed for a majority, so the stale one took the run back.
With three, one lost disk got every save refused, on ext4 with inodes of 128 bytes too. On tmpfs both cases hold.

**Cause.** Without a birth time, `add_what_the_record_shows()` leaves the inode out of the new name too. So all copies of one record take the same.

**Not fixed.** The name needs something that differs between copies, and that all who share one folder agree on.

**Test.** `CopiesWithoutBirthTimes` in `tests/jobs/moved_runs_test.py` is expected to fail.
