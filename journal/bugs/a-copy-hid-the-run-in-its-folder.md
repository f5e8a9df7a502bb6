# A copy in a run's folder hid the run

**Found by** an independent check of going back, backups and archives.

**How it showed.** A run was created from a copy in its own folder. Every later `--copy-to` gave that old copy, with 0.

**Cause.** The search took a folder with a description for a copy, and looked no further.

**Fix.** Every folder is searched as a disk, an archive and a copy. A copy in another run's folder is listed, and chosen
only by its name, or if there is nothing else.

**Test.** `jobs.ABackup.in_a_runs_folder_hides_none_of_its_later_checkpoints`.

**Cost.** None.
