# With one task a rank, a job that had lost its majority was not ended

**How it showed.** An independent tester ran 18 tasks of `mpirun` for nine nodes, and killed five nodes. The job went on waiting.

**Cause.** Each launcher with a rank of a node counted that node, so four survivors made eight voters.

**Fix.** Only the launcher of a node's first rank counts it. The others still ask it, since their ranks may be writing results.

**Test.** `jobs.OneTaskARank.a_job_that_has_lost_its_majority_is_ended`.

**Cost.** None.

**Checked.** An independent tester reran the case, which ended in 2 s. With one task a rank, a job that lost one node of four went on, and one that lost half came back by `--restarts`.
