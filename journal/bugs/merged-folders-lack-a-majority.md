# Folders that are merged into one lack a majority

**Open.** `jobs.FoldersThatHaveMoved.count_when_they_are_merged_into_a_shared_one` shows it.

An independent check of the disks found it. Three machines' folders were copied into one shared folder, and the run waited for its disks.
[The fix for copies](a-copy-votes-as-its-disk.md) ended the other cases of this kind.

By reading, the folder has all three names in `disk/`, but a `storage::Listing` answers for two at most: `disk` and `copy_of`. Copies count only if no
disk of the set is missing.
