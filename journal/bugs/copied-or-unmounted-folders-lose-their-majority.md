# Folders that were copied, copied back or once unmounted lost their majority

**Found by** an independent check of checkpoints on disk.

| how it showed | cause | fix | test in `tests/storage` |
| --- | --- | --- | --- |
| One machine came up once without the shared folder. The run then had "1 of 2 disks". | The empty mount point became a voter. | [A disk joins only with its parts](a-flush-passes-over-a-new-disk.md). | `ASharedFolder.*` |
| A shared folder was copied to three machines. After one was lost, every save was refused. | The copies had one name. | [A copy takes its own](a-copy-votes-as-its-disk.md). | `Copies.OfASharedFolder*` |
| Folders were copied back after a waiting launcher had named the empty ones. Half were ignored. | Only the greatest name counted. | A copy answers for the name that its record lists. | `Copies.OfAllDisks*` |

**Not done.** A folder answers for one disk only, so several that are merged into one still need `--lost-disks`. Saves are still refused while a machine lacks the mount.
The last two fixes need a record with a seal.

**Cost.** None beyond that of the two rules.
