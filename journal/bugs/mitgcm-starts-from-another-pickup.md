# MITgcm started from other pickups than `pickupSuff` named

**Found by.** An independent check of the launcher.

**How it showed.** With no fault, an ensemble's member began from another set of the same step, and the run gave 0.

**Cause.** The command chose among all whole sets in the folder before the first attempt too, and broke ties by name.

**Fix.** The first attempt's `data` is the user's own. Later only sets that the run has written are chosen. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.a_first_attempt_starts_from_the_pickups_that_the_user_has_named`.

**Cost.** None.
