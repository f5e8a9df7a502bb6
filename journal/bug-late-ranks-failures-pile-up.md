# A late rank's node kept each failure that it had missed

**How it showed.** It was found by reading. In the simulator, 2,000 more missed deadlines took 385 kB more.

**Cause.** The node must give the rank each of those failures when it calls, and kept one record for each number.

**Fix.** A run of equal failures has one record. Failures that differ from the one before must still be kept.

**Test.** `jobs.UnusualProcess.costs_its_node_no_memory_for_each_deadline_that_it_sleeps_through`. It grows by under 1
kB.

Failures that differ take 192 bytes each, a known issue that `nor_does_it_if_those_failures_differ` shows. They could be packed, but the rank is owed every one,
so only evicting it would set a bound. So it is with the 70 bytes for each subgroup: a name that is used again can be refused only if it is remembered.
`costs_its_node_no_memory_for_each_subgroup_that_it_has_closed` shows that.

**Cost.** None.
