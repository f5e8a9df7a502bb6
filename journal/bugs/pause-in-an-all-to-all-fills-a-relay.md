# A pause in an all-to-all fills a relay's memory

**Found by** [calculation](../decisions/exchanges.md), and brought about by an independent check of the limits.

**How it showed.** One node of a ring of 32 paused in a long all-to-all. Another then held 117 to 152 MiB beyond its buffers, against 0 to 30 with no pause. A pause should cost no memory.

**Cause.** Each trade has a window from end to end, and a relay has no limit of its own.

**Fix.** None yet. Each link could have its own credit, or the window be divided by the trades that cross the fullest relay.

**Test.** `jobs.LargeCalls.a_pause_in_an_all_to_all_costs_no_memory`, a known issue.
