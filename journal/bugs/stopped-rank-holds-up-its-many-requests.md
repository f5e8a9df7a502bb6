# A stopped local rank's many requests stopped with it

**How it showed.** In an independent check a local rank started 1,000 sums and was stopped. All other ranks waited for
it. Before [timed waits stopped asking the leader](stopped-leader-hangs-local-ranks.md), they finished.

**Cause.** A rank that sees a call's bytes must not hear that the call before is open. So a node began a call only once
the outcome before was in the rank's socket, which holds a few hundred.

**Fix.** The node goes on, and keeps a byte in the rank's memory set while it holds notices back. Only then does a
timed wait ask the node.

**Test.** `jobs.LostPartner.a_stopped_ranks_many_requests_go_on_without_it_and_are_heard_of_in_order`. It hangs without
the fix, and fails if the byte is ignored.

**Cost.** A local rank sends one more kind of message, once. If the leader stopped with such a backlog,
`test()` and `wait_for()` waited for it. They now [read the backlog from a file](stopped-leader-hangs-local-ranks.md), and do not ask.
