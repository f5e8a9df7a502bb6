# A late rank's node kept each failure that it had missed

**How it showed.** It was found by reading. In the simulator, 2,000 more missed deadlines took 385 kB more.

**Cause.** The node must give the rank each of those failures when it calls, and kept one record for each number.

**Fix.** A run of equal failures has one record. Failures that differ from the one before must still be kept. They took 192 bytes each, and
now take 8 if an equal one is on the same page of 1,024 (`engine/missed_failures.hpp`). The names of closed subgroups took 70 bytes each, and now take 8 to 16.

**Test.** `jobs.UnusualProcess.costs_its_node_no_memory_for_each_deadline_that_it_sleeps_through`. It grows by under 1
kB.

`costs_its_node_few_bytes_for_each_if_those_failures_differ` and `costs_its_node_few_bytes_for_each_subgroup_that_it_has_closed` fail without the packing.

**Why neither can be bounded.** A job with bounded memory and disks has only so many states.

- Let a rank sleep through n missed deadlines, for each of which a second rank is late or not, as it likes. The sleeper must be told the
  culprits of each (promises 1 and 8), so the 2^n runs need different answers. For a large n, two of them leave the job in the same state.
  To keep the failures in the rank, on other nodes or on a disk only moves them. The only other ways are to keep them from happening, so that a missed
  deadline no longer fails, or to evict a node whose only fault is that its rank is slow to call. Each gives up a promise.
- Let a program open and close any set of n names, and then ask for one more. That must be `refused` if it is in the set, and succeed if not. Two
  different sets leave the same state, and a name that is in only one then gets a wrong answer. A filter of fixed size refuses names that were never
  used, and to forget old names lets through some that were.

`nor_does_it_if_those_failures_differ` and `costs_its_node_no_memory_for_each_subgroup_that_it_has_closed` show what is left, and are expected to fail.

**Cost.** To open a subgroup moves half of that list in memory.
