# Verdicts on the known issues of checkpoints on disk

| what happens | verdict |
| --- | --- |
| A snapshot of one disk is put back beside a stale one, while the newest is away. | Impossible. [The proof](../decisions/a-disk-remembers.md) still holds: those disks have the bits of a run that has only lost a disk, and that must go on. |
| Hard links are put back into an emptied folder. | [Fixed](../bugs/hard-links-in-an-emptied-folder-passed-for-the-disk.md). |
| A copy gets its original's inode where no births are told, or is of hard links while `disk` stays. | Open, after the attempt below. `jobs.ASnapshot.*` shows the second. |
| A server copies birth times, the records have no seal, or all folders are stale copies. | Impossible. The first has a snapshot's bits, the second those of a run of `b901ad5f` that has lost a disk, and the third those of a run that has moved. Each of those must open. |
| A purge removes the checkpoint of a run that is stopped or waits. | Impossible for a stopped run, which has no process. One that waits could touch its files, but would dodge the site's rule. The manual states it. |
| Files are copied into a live folder, or a shared one lacks `flock` or has `nocto`. | A breach of rules that the manual's limits state. A copied file has the name and bytes of one that an earlier attempt left, which must be removed. Without fresh reads, two jobs cannot see each other's claims. |
| The archive takes nothing after a backup is put back. | [Fixed](../bugs/the-archive-took-nothing-after-a-backup.md). |
| A job's last checkpoint is not archived. | As the manual states: it promises a copy in each interval, and no more often. The last is on the disks. To wait for its copy would let a hung archive hold up the end. |
| A kept checkpoint is listed while it is removed for room. | Fixed: it is renamed first. `storage.KeptCheckpoints.AreNeverListedOnceTheirRemovalForRoomHasBegun`. |
| Going back keeps a checkpoint that other disks had already removed. | Open, with `jobs.ARequestToGoBack.keeps_no_checkpoint_that_other_disks_had_removed`. A disk with two records cannot tell whether the newer was confirmed, and to drop the older could lose the last confirmed one. The founders could tell it. |
| Kept checkpoints, and newer ones after going back, go when room is short. | As promised. The only other choice is to refuse the save. One that is held stays. |
| Rank 0's machine lacks the mount in the first job on two machines, or a run's only disk is lost before its first attempt. | Impossible. An empty mount point and an empty disk of the machine's own give the same answer to every call, and the second must work. In the other case no byte of the run is left anywhere. It has no checkpoint yet, so `create` makes it again. |
| Checkpoints are neither signed nor encrypted. | A rule that `docs/security.md` states. A signature would not stop whoever can write the folder, who could still put an older signed one back, as a snapshot does. It would also need a key that outlives every job, which `gridcast run` does not have. |
| A hung archive has saves refused, or keeps the job from ending. | [Fixed](../bugs/a-hung-archive-held-up-the-job.md). |
| With `start_save()`, a save is refused on a disk with barely room for two checkpoints. | [Fixed](../bugs/a-save-was-refused-for-room-that-was-being-freed.md). |
| Kept checkpoints fill a disk ahead of the program's output. | Impossible without a guess. They leave one checkpoint's room free. Two programs that write nothing and much more than that look the same until the write fails, so only `--keep 0` is safe for both. |

## The attempt with anchors

Where no births are told, a record has two [anchors](../../src/storage/anchors.hpp), which no copy can match. They only
clear a disk whose inodes have changed. I let them also accuse one whose inodes have not, and hid births with a preloaded
`statx`. But to make a backup of hard links changes the original's change times too. The true disk then counted as a
copy, and a run that lacked one machine of three waited for ever. `chown -R` would do the same. So that was taken out.
