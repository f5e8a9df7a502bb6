# With `checkpoints` given only to `join()`, a death hung the job

**How it showed.** It was a known limit, which an independent check showed on the real programs. The job had no spares and no restarts, and still waited 45 s after a death.

**Cause.** `StrandedWatch` looked for lost ranks only if the launcher's own settings had checkpoints.

**Fix.** Once any process has ended, each launcher asks a few nodes every 3 s, and goes by their `checkpoints` and `isolation-timeout`. It keeps asking, since a script's next program may have others.

**Test.** `jobs.ADeath.that_nothing_can_mend_ends_a_job_whose_program_chose_checkpoints`.
