# `cancel()` left another thread in its receive

**Found by** an independent check of the calls. `cancel()` gave true, and the listener still waited 20 s later. So it was with `Communicator::abandon()` under a stopped leader.

**Cause.** Only a notice woke a waiting thread, and these two end a message without the node.

**Fix.** Both now put an empty notice in the rank's own inbox, which needs no node.

**Test.** `jobs.Messages.are_cancelled_under_another_threads_wait` and `jobs.WaitsForMessages.abandon_ends_another_threads_receive_under_a_leader_that_is_stopped`.

**Cost.** One wake-up, if a thread waits.
