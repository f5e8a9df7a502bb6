# A save confirms parts that have gone

**Open.** `jobs.PartsThatVanish` shows it.

An independent check of the operator's tools found it. The newest checkpoint's folder was removed between its writing and its record. The next
two saves succeeded, and deleted the checkpoint before. Nothing could be restored.

By reading, `write_record()` checks the disk's name, but nothing checks that the parts are still there.
