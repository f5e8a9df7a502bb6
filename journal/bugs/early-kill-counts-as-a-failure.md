# A kill before the first map counts as the program's failure

**Open.** `jobs.OperatingANamedRun.a_kill_before_the_first_map_is_no_failure_of_the_program` shows it.

An independent check of the operator's tools found it. One rank got SIGKILL before it had joined. With `--attempts 1`, the run was given up.

By reading, the restarted rank ends the attempt with an order, and `conclude_attempt()` takes any such order for a failure.
