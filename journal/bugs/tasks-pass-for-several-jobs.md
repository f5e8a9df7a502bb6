# `gridcast status` took one job's tasks for several jobs

**How it showed.** An independent tester ran several tasks of `mpirun` on one machine. Without a folder, `status` refused, as `stop` and `story` would.

**Cause.** Each launcher counted as a job.

**Fix.** Launchers with the same run and addresses are one job. `stop` tells them all, and `story` and `trace` read all their folders.

**Test.** `jobs.OneTaskARank.status_and_stop_find_the_job`.

**Cost.** None.

**Checked.** An independent tester ran `status`, `story`, `trace` and `stop` on four tasks, with and without a shared `--state`. Each found the job.
