# With `checkpoints` given only to `join()`, a death hangs the job

**Open.** `jobs.ADeath.that_nothing_can_mend_ends_a_job_whose_program_chose_checkpoints` shows it.

It was a known limit, which an independent check showed on the real programs. The job had no spares and no restarts, and still waited 45 s after a death.

By reading, `StrandedWatch` looks for lost ranks only if the launcher's own settings have checkpoints. It should go by what the nodes report.
