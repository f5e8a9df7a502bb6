# A program's own `job-name` or `key-file` blinded the launcher

**How it showed.** An independent tester's program gave `job-name` in `JoinOptions::settings`, under `gridcast run`. The job ran, but `gridcast status` said that no node answered,
a machine could not come back, and a job without a majority was not ended (2 of 2). A `key-file` did the same.

**Cause.** The launcher passed both in variables, which the program's settings outrank, and a wrapper can replace. The nodes then refused its questions. Their name also lacked the run's number.

**Fix.** The launcher leaves the run's name as a note. A rank that uses the launcher's address file, and no `exchange`, takes that name and the launcher's key.

**Tests.** `jobs.ProgramsOwnSettings.a_job_name_does_not_blind_the_launcher`, `nor_does_one_that_a_wrapper_sets` and `nor_does_a_key_file`.

**Cost.** These two settings of a program are overridden, as docs/settings.md now says. If a full disk has no room for the note, it is as before.
