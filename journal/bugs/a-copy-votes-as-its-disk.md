# A stale copy or a backup voted as its disk, and the run went back

**Found by** an independent check of backups.

**How it showed.** One disk was put back from a backup. With one machine that had been away, it was a majority, and the run went from step 30 to step 3.
And a shared folder was copied to four machines, of which one had only spares. When only that one had mounted its disk, it was the whole run.

**Cause.** A majority is safe only if no disk forgets. A disk was known by a file's name, which a copy keeps.

**Fix.**
- Each record holds its own file's inode and birth time, and its folder's birth time, which shows `cp -al`. No tool that copies files can give them those. A folder whose newest record does not match is a copy.
- Copies count only if no disk of the set is missing. That is a move, a whole backup, or one backup beside disks that know better.
- A copy takes a new name when it is claimed, and keeps the old one as `copy-of-`. The new names join by the usual two records. So copies of one folder become as many disks.
- A named run also waits if an attempt has begun on a copy and left no record on it, while machines that could have held all its ranks are away or empty.

| not taken | why |
| --- | --- |
| Sealing the disk's name | `rsync --delete` leaves that file alone, and brings the old record back. |
| The inode alone | ext4 gives a removed file's inode to the next. It is still all that there is where no birth time is told, as on older NFS. |
| The device's number | It changes with a reboot, and between clients of a shared folder. |
| A random new name | Ranks that share the folder would have to take turns. It [proved necessary](copies-without-birth-times-share-a-name.md). |
| Never counting a copy | A run that is moved must open. |

**What is impossible.** A job can judge only by the disks that it reaches. In each pair below those are the same, bit for bit and inode for inode, and the second must open.

| this takes the run back | but looks like |
| --- | --- |
| A block image or a snapshot is put back, beside a stale disk, while the newest is away. | The power failed when the image was taken, and the third disk was lost. |
| Likewise a backup of records without a seal. | A run that the last release stored, and that has lost a disk. |
| Every disk of an old set is there, as a backup or stale, and the newer ones are away. | A run that was moved. |
| One copy of a shared folder took no part in the next job, and now all the others are unmounted. Under `gridcast run`, a machine of spares takes no part. | The folder was copied to that machine alone. |

**Tests.** `ABackup.*` and `Copies.*` in `tests/storage`, and `ACopiedFolder` in `tests/jobs/disks/run_folders_test.py`. `tools/check-model backups 1` catches the planted bug `backup-votes-as-its-disk`.
`ASnapshot` there is expected to fail, and stands for the impossible cases.
The model has neither the renaming nor the last rule. The tests of power cuts build each image as new files, so their harness now seals those anew.

**Cost.** A record has a body of up to 30 bytes, which the last release ignores. A run that is moved without one of its folders, or while a machine is away, needs `--lost-disks` where it went on before.
So does one that loses a disk on a file system whose inodes change with each mount. The first restore after a move writes the checkpoint again.
