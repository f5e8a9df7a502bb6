# `--source FOLDER` needed room for all parts twice

**Found by** an independent check of going back, backups and archives.

**How it showed.** With room for all parts 1.8 times, the machine got no place, and the run waited.

**Cause.** A disk is fit if the next checkpoint, taken to be like its largest, has room. The one from `create` has every
rank's part.

**Fix.** That one is left out of the estimate. So the disk is judged as before a run's first checkpoint.

**Test.** `jobs.ASmallDisk.with_room_for_a_source_and_its_own_share_gets_a_place`.

**Cost.** A disk that has no room for its own share shows that only in the first save.
