# A save confirms parts that have gone

**Fixed.** `jobs.PartsThatVanish` shows it.

An independent check of the operator's tools found it. The newest checkpoint's folder was removed between its writing and its record. The next
two saves succeeded, and deleted the checkpoint before. Nothing could be restored.

By reading, `write_record()` checks the disk's name, but nothing checks that the parts are still there.

**Fix.** The poll that comes before a record now looks for each rank's parts. If any has gone, the write is given up and made again, and no save is refused. Each poll of a flush looks too.
The cost is two lookups in such a save, for which it waits at most 1 s, once in each write. Parts that are removed after their record are still lost until the next write.
