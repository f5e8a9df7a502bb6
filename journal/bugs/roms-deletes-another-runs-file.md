# ROMS's command deleted another run's restart file

**Found by.** An independent check of the launcher.

**How it showed.** A run that started from `../spin-up/roms_rst_from_80.nc` removed it at its first restart.

**Cause.** Its own copies were known by their names.

**Fix.** The record lists what the run has made, and only that is removed. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.RomssInputAndFiles.files_of_others_stay_whatever_their_names`.

**Cost.** None.
