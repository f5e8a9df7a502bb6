# An edit of the settings file kept nodes from restarting

**How it showed.** An independent tester edited a running job's `--settings` file, as for the next job. A node that was then restarted was refused for its `bandwidth`, and used up `--restarts`.

**Cause.** Ranks were given the file's path, and read it at each start.

**Fix.** They are given a copy, as they are of the key. The launcher reads its other files only once.
Another tester found that `/dev/null` could then not be copied. It is passed on as it is (`jobs.Starting.the_settings_file_may_be_dev_null`).

**Test.** `jobs.Restarts.a_restart_has_the_settings_with_which_the_job_began`, which hangs without the fix.

**Cost.** One more file in the launcher's folder.

**Checked.** An independent tester reran the case, and tried a link to a read-only file, and `/dev/null` after its fix. All passed. A pipe is refused with 1.
