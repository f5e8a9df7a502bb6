# A new run went on from a rehearsal's state

**Found by.** An independent check of the launcher.

**How it showed.** After a trial with one death, a new run in that folder never read its initial file.

**Cause.** The only input still had the trial's edits, and nothing said so.

**Fix.** The user's input is kept, and one that a command has written says so in its first line. A new run is refused that, with the step to take. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.RomssInputAndFiles.a_new_run_is_refused_an_input_that_an_earlier_one_has_pointed_at_its_restart`, and its twin for MITgcm. `jobs.MitgcmsInputAndFiles.an_edit_may_move_the_end_but_not_the_start`.

**Cost.** A user copies the input back before the next run in that folder.
