# A program's own `job-name` or `key-file` blinded the launcher

**How it showed.** An independent tester's program gave `job-name` in `JoinOptions::settings`, under `gridcast run`. The job ran, but `gridcast status` said that no node answered,
a machine could not come back, and a job without a majority was not ended (2 of 2). A `key-file` did the same.

**Cause.** The launcher passed both in variables, which the program's settings outrank, and a wrapper can replace. The nodes then refused its questions. Their name also lacked the run's number.

**Tried, and undone.** Ranks that used the launcher's address file took its name and key in place of their own. That [gave wrong sums](overridden-job-name-mixes-two-stages.md), which is worse.

**Still open.** A fix seems possible: a node would keep its own name and key for its links, and take the launcher's for questions. The launcher would then have to tell apart the answers of two programs
that run at once, or it might end a sound one. That is not written.

Another tester found that such a program's node is not restarted if a rank dies with 0. With `--restarts`, `--fail-fast` and two ranks a node, the job then goes on or hangs (6 of 6). It used to end with 137,
by the mistake that also ended jobs which a restart would have mended. That was the commoner case, so its fix stays.

**Tests.** `jobs.ProgramsOwnSettings.a_job_name_does_not_blind_the_launcher`, `nor_does_one_that_a_wrapper_sets`, `nor_does_a_key_file` and `nor_does_a_job_name_hide_a_death_with_0_from_fail_fast` are expected to fail.

**Closed.** A process now [founds a run or names one](../decisions/runs-never-mix.md), which replaces the rules above.
