# Going back destroyed the newest checkpoint

**Found by** an independent check of going back, backups and archives.

**How it showed.** Spares' disks held the newest checkpoint, lacked the source, and so got the command without it. They
removed the newest before another was confirmed.

**Cause.** Only the command with a source kept the newest.

**Fix.** The folder keeps it. Before it writes a record, or removes anything for one, it keeps every checkpoint of its
own records that the new record passes over. A restore that only writes its state again thins nothing out.

**Test.** `jobs.ARequestToGoBack.that_few_disks_have_is_refused_until_most_do_and_all_keep_the_newest`.

**Cost.** One more listing of the folder for each record and removal.
