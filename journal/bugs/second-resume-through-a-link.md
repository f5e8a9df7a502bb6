# Two resumes on one machine take the run from each other

**Open.** `jobs.OperatingANamedRun.a_second_resume_through_a_link_leaves_the_attempt_alone` shows it.

An independent check of the operator's tools found it. A second `resume` named the folder through a symbolic link, and was not refused. The two made
11 attempts in 50 s.

By reading, `refuse_if_resumed_here()` compares the paths' texts.
