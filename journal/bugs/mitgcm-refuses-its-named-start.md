# MITgcm's own named start was refused

**Found by.** An independent check by a user's steps.

**How it showed.** `lab_sea` was refused if it ran past the step in its start's `.meta`.

**Cause.** Sets were judged by that step, whatever their names.

**Fix.** The start is known by its name, as the model knows it. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.a_named_start_may_be_of_any_step`.

**Cost.** None.
