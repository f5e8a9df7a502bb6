# Two `resume`s on one machine kept taking the run from each other

**How it showed.** An independent check of the operator's tools resumed a run twice, once through a symbolic link to its folder. There
were 11 attempts in 50 s.

**Cause.** A launcher looked for another by the text of the folder's path.

**Fix.** It follows links first, once, on a thread, since the folder may hang. A second mount of the folder still passes for another.

**Test.** `a_second_resume_through_a_link_leaves_the_attempt_alone` in `tests/jobs/named_runs/operating_a_run_test.py`.

**Cost.** `resume` starts 2 s later on a folder that hangs.
