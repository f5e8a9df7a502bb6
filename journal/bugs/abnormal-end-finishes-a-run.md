# `STOP 'ABNORMAL END'` finished a named run for good

**Found by.** An independent check of the known limits.

**How it showed.** A model blew up at step 3 of 10, and `resume` gave 0 ever after.

**Cause.** Fortran's `STOP` gives code 0, and the launcher knows no steps.

**Fix.** The command of `--prepare` may name a check, and rank 0's success counts only once that has succeeded. So no protocol between launchers changed. Both commands name one, which reads the model's log or its last restart. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.ANamedMpiRun.has_not_finished_until_the_check_that_its_prepare_names_succeeds`, the one after it, and `jobs.MitgcmsInputAndFiles.a_model_that_has_stopped_short_has_not_ended`.

**Cost.** A script that runs the model must leave its log and restart file in place. A run with no such check still finishes with code 0.
