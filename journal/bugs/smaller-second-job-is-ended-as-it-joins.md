# A second program on fewer nodes was ended as it joined

**How it showed.** An independent tester ran two programs in turn on nine nodes. One rank finished after the first, and the second declared its node `dead`. A cut link held up the first map for 3 s, and the launcher ended the job (5 of 5).

**Cause.** The launcher ends nodes that wait to join if they are too few for a first map, and since [an earlier fix](finished-job-waits-for-a-join.md) also once a rank has finished. It counted by its own first map, and not theirs.

**Fix.** They must also be fewer than the smallest first map that any of them reports. Their answers already held that. The change can only spare a job.

**Test.** `jobs.ProgramsInTurn.the_second_may_do_without_a_node_that_has_finished`.

**Cost.** Nodes that are enough in number, but still cannot begin, wait for `start-timeout`.
