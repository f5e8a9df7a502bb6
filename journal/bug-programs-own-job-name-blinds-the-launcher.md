# A program's own `job-name` or `key-file` blinded the launcher (open)

**How it showed.** An independent tester's program gave `job-name` in `JoinOptions::settings`, under `gridcast run`. The job ran, but `gridcast status` said that no node answered,
a machine could not come back, and a job without a majority was not ended (2 of 2). A `key-file` did the same.

**Cause.** The launcher passed both in variables, which the program's settings outrank, and a wrapper can replace. The nodes then refused its questions. Their name also lacked the run's number.

**Tried, and undone.** Ranks that used the launcher's address file took its name and key in place of their own. That [gave wrong sums](bug-overridden-job-name-mixes-two-stages.md), which is worse.

**Still open.** A fix seems possible: a node would keep its own name and key for its links, and take the launcher's for questions. The launcher would then have to tell apart the answers of two programs
that run at once, or it might end a sound one. That is not written.

**Tests.** `jobs.ProgramsOwnSettings.a_job_name_does_not_blind_the_launcher`, `nor_does_one_that_a_wrapper_sets` and `nor_does_a_key_file` are expected to fail.
