# One machine without the flag stopped the archive

**Found by** an independent check of going back, backups and archives.

**How it showed.** A standby whose command lacked `--archive` took a place. Nothing more was archived, and nothing was
logged.

**Cause.** Any rank may object to a round, and one without an archive always did. `--keep 0` on one machine did the same
to kept checkpoints.

**Fix.** The four settings are among those that nodes and standbys compare. Of the archive, only whether there is one is
compared.

**Test.** `jobs.AnArchive.that_a_standby_was_not_given_keeps_that_out`, and
`or_a_number_to_keep_that_differs_between_machines_is_refused`.

**Cost.** They can no longer be changed one machine at a time.
