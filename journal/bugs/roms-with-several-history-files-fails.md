# ROMS with several history files failed in every attempt

**Found by.** An independent check by a user's steps.

**How it showed.** After one death it had no room for the name of its last file.

**Cause.** ROMS counts its files from `NTIMES`, which the command had cut in the middle of a file.

**Fix.** Only a record at the start of a file is chosen. A set-up in which that may be overwritten is refused. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.RomssInputAndFiles.with_several_history_files_it_goes_on_from_the_start_of_one`.

**Cost.** A fault goes back to the start of a file.
