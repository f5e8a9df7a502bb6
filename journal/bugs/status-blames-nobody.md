# `gridcast status` blamed nobody in two jobs that were stuck

**How it showed.** An independent tester restarted five nodes of nine, and in another job kept a rank inside its custom operation. Both times it said `To blame: none`.

**Cause.** It knew only of nodes that are silent or out of the map, and of ranks that have not called.

**Fix.** It names a node that is in the map and had no vote in both rounds, and says so if that is most of them. It names a rank that has been in one run of a custom operation for a second.

**Test.** `jobs.StatusOfAStuckJob.it_names_a_majority_that_has_been_restarted` and `it_names_a_rank_that_stays_in_its_custom_operation`.

**Cost.** Two more fields in a node's status, and two more kinds of culprit in the JSON and the metrics.

**Checked.** An independent tester reran both cases, and each culprit was named. Nobody was blamed in a healthy job.
