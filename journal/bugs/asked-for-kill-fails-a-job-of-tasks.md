# With one task a rank, a kill that was asked for failed the job

**How it showed.** An independent tester ran 16 tasks of `mpirun`, with four ranks a node and a `kill` fault. The job exited with 137 in 19 of 30 runs.

**Cause.** Launchers strike tens of milliseconds apart. The first killed its rank, the library killed the node's others, and their launchers reported those before their own strikes.

**Fix.** In a job with such faults, a launcher that has only part of a node holds back a SIGKILL of its rank for 2 s. If its own strike comes by then, the end was asked for.

**Tests.** `jobs.OneTaskARank.a_kill_that_was_asked_for_is_no_failure_whichever_task_strikes_first`, and `but_that_of_another_node_is` for the other side.

**Cost.** There, any other SIGKILL is reported 2 s late, and is excused if the node was about to be killed anyway. A launcher that starts its ranks over 2 s after the others could still report a failure.

An independent tester reran the case, and got 0 in 10 runs of 10. Eleven other jobs of one task a rank, with restarts, random faults, crashes or `--fail-fast`, had the same codes as before the fix.
