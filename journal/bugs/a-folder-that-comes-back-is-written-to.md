# A folder that comes back during a fresh run can be written to

**Found by** CI, under sanitizers.

**How it showed.** An old run's folder came back just as a fresh run made its first save. The save was refused, but one of the old files had changed. That happened once more in 24 repeats.
Whether the old checkpoint still restores was not checked.

**Cause**, as read. The file seems to be `disk/attempts`. A claim checks the folder, syncs it, and only then opens that table by its path.

**Fix.** None has been tried. A claim could work through one descriptor of the folder.

**Test.** `jobs.OceanFiles.checkpoints_that_come_back_during_a_fresh_run_are_not_overwritten`, which shows it only by chance.
