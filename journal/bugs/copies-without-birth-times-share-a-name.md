# Copies shared one name where no birth times are told

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** A shared folder was copied to each machine, on ramfs. With two machines, either disk alone passed for a majority, so the stale one took the run back.
With three, one lost disk got every save refused, on ext4 with inodes of 128 bytes too. On tmpfs both cases hold.

**Cause.** A copy's name was a checksum of its record's origin. Without a birth time that left the inode out too, so all copies of one record took the same.

**Fix.** The name is random, on every file system. Those who share a folder agree on it as they do on a new disk's: the first to rename a folder into place wins.

| not taken | why |
| --- | --- |
| Adding the inode to the checksum | Like copies onto like disks get like inodes. And some shared file systems make them up on each machine. |
| A new draw in each attempt | A record that reached one disk before a power cut would list names that have gone. |
| One draw for each record | A claimed copy that is copied on would hand its name to all. |

**What is left.** Without birth times, a copy that happens to get its original's inode passes for it, as [an image does](a-copy-votes-as-its-disk.md).

**Tests.** `CopiesWithoutBirthTimes` in `tests/jobs/disks/moved_runs_test.py`, and `Copies.ThatNothingTellsApart*` in `tests/storage`. None has inodes that differ between machines.

**Cost.** A copy's first claim makes and syncs two small folders.
