# A rank that came back had two different failures of its old subgroup

**How it showed.** In an independent check, a rank that had come back asked twice for a subgroup that its earlier self had opened. It got `membership_changed` and then `refused`, though a name that failed is to give
that failure again. The first also had the rank in `left()` and not in `came()`.

**Cause.** `CommTable::open_subgroup()` made up that failure on the spot, and did not keep it.

**Fix.** It is kept for that rank, and names those that are back in `came()` too.

**Test.** `jobs.Communicators.a_rank_that_came_back_has_the_same_failure_each_time_that_it_asks_for_its_old_subgroup` fails without the fix.

**Cost.** One kept failure for each such rank and name, until the node's incarnation ends.

An independent tester ran the first case again. In 3 of 3 jobs both answers were `membership_changed`, with the rank in `left()` and in `came()`.
