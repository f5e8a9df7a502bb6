# A node whose only way round a cut is through one that is coming back is evicted

**How it showed.** In 1 of 30,000 fresh link schedules, seed 1007721590, on a ring of four. Node 2 woke from a long pause, heard that it was evicted, and asked to rejoin. 0.6 s later node 1's other link was cut.
Node 2's links stayed down for 3.7 s, and node 1 was evicted 40 ms before the way through node 2 came up. It rejoined, and no result was wrong.
In 1 of 120,000 general schedules, seed 7826108, the only way led through a node that had restarted twice in 3 s, and whose other links stayed down for 5 s.

**Cause.** By reading: node 2's links had fallen several times, and were held down. A leader tries held links only when some node is still missing, and node 1 counted as given up, since its one link in the map was silent.

**What was tried.** No change to the code. Counting such a node as missing would delay other evictions by a timeout, which was too wide a change to make late. Two short scripts did not show it, so the test is the seeds.

**Tests.** Both seeds stopped showing it when other changes moved their timing, which mended nothing. They stay as ordinary tests.
`jobs.FaultsInTurn.a_cut_evicts_no_node_whose_other_links_have_fallen_in_two_restarts` is expected to fail. It scripts a like story, in which the links that fell are the evicted node's own, and shows in 13 of 20 timings.

**Since mended.** [A later design](../decisions/full-size-packets.md) closed what this entry leaves open.
