# `--fail-fast` ended a job whose dead node was to be restarted

**How it showed.** An independent tester gave `--restarts` and `--fail-fast`, with two ranks a node. One died by `_exit(0)`, and the library killed the other. The job ended with 137 (11 of 12).
[An earlier fix](wrapper-gets-a-killed-sibling-blamed.md) had spread this to ranks under a wrapper.

**Cause.** Such a node is restarted only once the others miss it. Until then the killed rank passed for one that had failed for good.

**Fix.** That rank's end no longer stops the job. If the node is missed and not restarted, the first rank is found dead, which does. It still counts as a failure unless it comes back and exits with 0.

**Test.** `jobs.KilledUnderAWrapper.fail_fast_lets_the_node_of_a_rank_that_died_with_0_be_restarted`.

**Cost.** If the others make no more calls, they now run to their end, and the job fails then.
