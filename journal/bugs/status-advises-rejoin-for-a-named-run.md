# `status` advises `--rejoin` for a named run

**Found by** an independent check of the operator's tools, as a lead.

**How it showed.** With a shared `--state` that another machine had written last, `gridcast status` said to bring a lost machine back with `--rejoin`, which `resume` refuses.

**Cause.** It told a named run only by a note in the launcher's folder, which was not on this machine.

**Fix.** It goes by the state folder's own file too. The line `Run` then still has the attempt's random name.

**Test.** `jobs.ANamedRunsOperator.is_advised_to_resume_by_a_state_folder_that_a_lost_machine_wrote_last`.
