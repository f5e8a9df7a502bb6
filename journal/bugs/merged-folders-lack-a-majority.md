# Folders that were merged into one lacked a majority

**Found by** an independent check of the disks.

**How it showed.** Three machines' folders were copied into one shared folder, and the run waited for its disks.

**Cause.** The folder had all three names in `disk/`, but answered for one. [Copies count](a-copy-votes-as-its-disk.md) only if no disk of the set is missing.

**Fix.** A folder with several names of one set is a copy of each, even if it was one of those disks. Ranks trade listings of a fixed size, so it tells the sum of the further names. Names are random, so the sums show whether any is missing.

**What is left.** That errs towards waiting if a disk is there both merged and by itself, while another is only merged. So it does for folders that were copied in the middle of a change of voters.

**Tests.** `jobs.FoldersThatHaveMoved.count_when_they_are_merged_into_a_shared_one`, and `MergedFolders` in `tests/storage`.
