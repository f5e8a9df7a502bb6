# The drop-in named no stopped rank but a node's first

**How it showed.** With two ranks a node, the second was stopped for 9 s. The others waited, as they should, and nothing was printed.

**Cause.** The warning is of a silent node, and this node's leader answers. To the node, the rank has only not called yet.

**Fix.** The leader already sends each of its ranks a heartbeat, which a thread of the library reads. With `evict-silent` off, it names one that has left
its line unread, and said nothing, for the suspicion timeout.

**Test.** `jobs.DropIn.a_stopped_rank_is_named_though_it_is_not_its_nodes_first` failed before.

**Cost.** None.
