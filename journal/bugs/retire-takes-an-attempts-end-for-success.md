# `retire --wait` takes an attempt's end for success

**Found by** an independent check of the operator's tools, as a lead.

**How it showed.** A named run's attempt ended before the save in which a node was to retire. The command gave 0, and the next attempt started the node with its rank.

**Cause.** The command waited only until the node's port was closed.

**Fix.** In a named run it then waits for a map without the nodes, and gives 1 if the attempt ends first.

**Test.** `jobs.ANamedRunsOperator.is_told_if_the_attempt_ends_before_a_node_has_retired`.
