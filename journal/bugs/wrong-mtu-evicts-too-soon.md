# A wrong MTU evicts a node after 3 s

**Found by** an independent check of the core.

**How it showed.** A node's only link lost each packet of over 1,500 bytes for 9 s. The node was evicted after 3 s, where 10 to 20 are promised.

**Cause.** By reading, hellos wait in TCP behind the first long packet, so the link is silent. A connection is replaced only after an answer by a way round, and there is none.

**Fix.** None yet. A node could redial an only link that has stalled, and count the answer as hearing its neighbour.

**Test.** `jobs.BehindAFirewall.a_node_stays_though_its_only_link_loses_long_packets_for_8_s`, a known issue.
