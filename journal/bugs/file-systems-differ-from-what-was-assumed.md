# File systems differ from what the checkpoints assumed

**Found by** an independent comparison of the code with the manuals of `fsync`, NFS and `statvfs`. None was seen in a job, and no real NFS mount or quota was tried.

| what may happen | what is done |
| --- | --- |
| `fsync()` of a folder gives `EINVAL`, which refused every save. | That is taken for success. `AFileSystem.ThatCannotSyncAFolderKeepsCheckpoints` shows it. |
| A folder's sync need not cover a new empty file. | A disk's names are synced themselves. Claims are also in [a file that is synced](cached-listings-hide-a-newer-job.md), and the run's name is in its records. No test models such a file system. |
| NFS reports a failure for a renaming that it has done. | A record that is there counts as written. The other two renamings were safe: a name is read back, and what a removal leaves goes with the next. No test. |
| NFS lists a name twice, which read as two runs. | Listings are made unique. No test. |
| NFS gives `ESTALE` for a folder that was removed. | A checkpoint's folder is then empty. The run's own stays an error, since a stale mount must not pass for an empty disk. No test. |
| Some file systems have no device whose writes are counted. | [Our own writes are counted](hung-folder-stalls-a-named-run.md). |
| `HostDisk` compares an old need of room with the present free space. | Nothing. A need that seems too great is worked out again, and so is any after a launcher has used the disk. A standby's own folder does not change in between, and a shared one is as full for all. |
| `statvfs()` ignores a user's quota. | Nothing. Saves over the quota are refused with that reason, and lose nothing. But a named run then uses its attempts up, where on a full disk it would wait or go on without that machine. `quotactl()` does not serve NFS, and to reserve the room as a trial would have all machines of a shared folder do so at once. |
