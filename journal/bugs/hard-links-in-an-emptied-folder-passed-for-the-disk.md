# Hard links in an emptied folder passed for the disk

**Found by** an attempt on a known limit.

**How it showed.** A backup made of hard links was put back as the manual says, into the emptied folder. Beside a stale
disk, it took the run back.

**Cause.** The seal had the file's inode and birth, and the folder's birth. All three were still the same.

**Fix.** It also has the birth of the folder `disk`, which whoever empties the folder removes. The tests that use hard
links in place of a snapshot now leave that folder where it is, as a rollback does.

**Test.** `jobs.ACopiedFolder.of_hard_links_in_the_emptied_folder_waits_too`.

**Cost.** Earlier releases read such a seal as none.
