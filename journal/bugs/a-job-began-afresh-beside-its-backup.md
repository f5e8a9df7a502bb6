# A job began afresh beside its backup

**Found by** an independent check of going back, backups and archives.

**How it showed.** A `--copy-to` backup was copied into the emptied folder. The same command began at step 0.

**Cause.** A first start needed only that there be no record and no `checkpoint-` folder.

**Fix.** Until a record has a checkpoint, the verdict refuses a folder with a part, a description, or kept or archived
checkpoints. So does `create`. Files are told from a person's own by their first bytes.

**Test.** `jobs.ABackup.in_a_jobs_folder_is_no_first_start`, and
`is_not_taken_to_be_in_a_folder_with_a_persons_own_files`.

**Cost.** To begin afresh there, empty the folder. A backup in a folder of its own below it is not looked for.
