# An old stop keeps a machine out of a later run

**How it showed.** An independent tester stopped a waiting launcher, and started the job again. That machine's new launcher was killed half a second before the last machine came, and the run began.
Its next one was refused, as "stopped on this machine". The message names the file to remove.

**Cause.** A launcher that is stopped as it waits [leaves a note that holds for every run](missed-stop-lets-the-next-job-in.md). Only a launcher that sees a run begin removes it.

**Why it is open.** Ignoring a note that is older than the run was considered, and not written. It would compare a file's time with the run's age, so a clock that is set, or a file server's, could make the note of a real stop look old.
Removing the note once a launcher meets others that wait is no better: they may be the next job's, beside what is left of the old one. Either mistake, like undoing the note, can mix two jobs' sums, which is worse than this refusal.

**Test.** `jobs.CommandsThatStartedNothing.a_stop_that_is_older_than_the_run_keeps_no_machine_out` is expected to fail. In place of the timed kill, it gives the launcher that sees the run begin another temporary folder.

The tester also found that docs/cluster.md promised a note for every end by `--fail-fast`. A failed rank leaves none, and it now says so. No mixing was seen from that.

**Closed.** A process now [founds a run or names one](../decisions/runs-never-mix.md), which replaces the rules above.
