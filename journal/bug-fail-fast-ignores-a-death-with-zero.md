# `--fail-fast` ignored a death with exit code 0

**How it showed.** An independent tester's rank called `exit(0)` with a call open. The job went on without it, summed 8 of 9, and exited with 0.

**Cause.** Only the exit code was looked at, though `--restarts` [knew such deaths](bug-death-with-zero-stops-restarts.md).

**Fix.** An exit with a call open ends the job at once, with 1. An exit without leaving does so once another rank is found to have made a call without it, since in some programs every rank ends that way.

**Test.** `jobs.FailFast.a_death_with_code_0_ends_the_job`, and `ranks_that_all_end_without_leaving_are_left_to_finish` for the other side.

**Cost.** After an exit without leaving, the launcher asks up to 16 nodes five times a second. If all the others have ended well before it hears of their call, the job's code is still 0.
