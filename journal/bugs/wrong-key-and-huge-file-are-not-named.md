# A wrong key was not named

**How it showed.** An independent check of bad input found it. With `--standby`, a machine that had another key said only that the others had not come.

**Cause.** The roster dropped refusals.

**Fix.** It keeps the hosts that greeted it and then hung up, as launchers do, and a waiting host names them first.

**Test.** `jobs.AMistake.in_the_key_is_named_in_a_job_with_standbys`.
