# A job that had finished in part was failed for a crash that had been made good

**How it showed.** In an independent tester's job, a rank crashed with 9, was restarted, and finished. Later another failed with 7, and a third waited in a second `join()`. The job exited with 9, and said that every node with a vote had ended (3 of 3).

**Cause.** Since [an earlier fix](finished-job-waits-for-a-join.md), such a job is ended as one that has lost its majority. That kind is blamed on its first death, even if a restart followed.

**Fix.** If ranks have finished, and no node holds a map, the launcher says so, and takes the exit code from the failures that stand, as it did before that fix. With none, it is 1.

**Test.** `jobs.ProgramsInTurn.a_crash_that_was_made_good_is_not_blamed_if_the_second_cannot_begin`.

**Cost.** None.
