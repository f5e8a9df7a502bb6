# The drop-in names no stopped rank but a node's first (open)

**How it showed.** With two ranks a node, the second was stopped for 9 s. The others waited, as they should, and nothing was printed.

**Cause.** The warning is of a silent node, and this node's leader answers. To the node, the rank has only not called yet.

**Fix.** None. The leader would have to watch the state of its ranks' processes. That was not tried.

**Test.** `jobs.DropIn.a_stopped_rank_is_named_though_it_is_not_its_nodes_first` is expected to fail.

**Cost.** None.
