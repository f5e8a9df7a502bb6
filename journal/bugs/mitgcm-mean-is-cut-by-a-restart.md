# A mean of MITgcm covered only the steps since the restart

**Found by.** An independent check by a user's steps.

**How it showed.** One death turned a daily mean into one of eight hours.

**Cause.** No pickup holds the running sums, and the command never read `data.diagnostics`.

**Fix.** Only pickups at the end of every mean's period are chosen, also by the calendar. A set-up with none is refused. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.a_mean_is_never_cut_in_two`.

**Cost.** A fault goes back to the start of the longest mean. Some set-ups must change a frequency.
