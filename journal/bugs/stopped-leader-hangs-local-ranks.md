# A stopped leader hung its local ranks for ever

**How it showed.** An independent check stopped only a node's leader. Long after the eviction, its local rank was still
in a barrier, in `abandon()`, or in `wait_for(100ms)`.

**Cause.** Nothing told a local rank that its leader did not run. And a timed wait with a later call open asked the node
a question, to be sure of having heard every outcome before that call's bytes.

**Fix.** A leader sends its local ranks a heartbeat. A rank that is owed an answer, and hears nothing for the suspicion
timeout and `isolation-timeout` of its own running time, dies.
With `evict-silent` off it waits. A timed wait now only reads what has come, and
[any backlog for the rank](stopped-rank-holds-up-its-many-requests.md), which the node copies to a file in memory.

That left `abandon()` waiting, since a leader that woke would use the buffers. It now takes them back if the leader has not answered in 100 ms.
The two share the offset of the file through which the leader reaches them, so the rank can spoil even a write that the leader is just about to make
(`runtime/lent_memory.hpp`). The leader goes on with copies until it reads that it is to retire, so the node can rejoin. A rank also no longer
holds a lock while it waits for room in a stopped leader's socket, which kept its other threads from abandoning.

A rank that died so never heard why, and a pause of its leader cost the node for good. The audit's `one-process-stopped` showed that. Since buffers can now be taken back, the rank's open calls
give `evicted` at that time instead, and the node can rejoin. It dies only if it then waits for the leader for as long again, as in `rejoin()`, or was not waiting in a call.

**Test.** `jobs.LostPartner.a_call_does_not_wait_for_ever_for_a_stopped_leader`,
`abandon_does_not_wait_for_ever_for_a_stopped_leader` and
`a_timed_wait_returns_and_a_stopped_leader_is_waited_for_if_the_silent_are`. All hang without the fix.
An independent check reran the first case, which held. Another made the first test demand the outcomes before the death, and saw it and `one-process-stopped` fail without them.
The second fix has `abandon_returns_at_once_though_the_leader_is_stopped`,
`abandon_frees_a_thread_whose_calls_have_filled_a_stopped_leaders_socket` and
`a_timed_wait_returns_though_the_leader_stopped_with_a_backlog_for_the_rank`, which hang without it. In
`a_leader_that_was_stopped_just_before_a_write_leaves_abandoned_buffers_alone` and its two fellows, the leader stops after its last look at the gate.
The write and the read both reach the abandoned buffers if the rank does not move the offset.
An independent check stopped and woke a leader at random for five minutes, while its ranks abandoned 680 calls, 230 of them without its answer: in place, with custom operations, and
from other threads. No result was wrong, no input changed, and no buffer was written or operation run after its outcome.

**What is left.** With no memory for the copies, `abandon()` waits as it did, since a leader cannot give up a call in the midst of a step. To let it was not tried.
`abandon_needs_no_memory_to_return_though_the_leader_is_stopped` is expected to fail. `without_memory_it_returns_once_the_leader_runs` and
`so_they_are_if_no_file_may_hold_their_outcomes` show that such a rank only waits.
An independent check read the later change that gives `evicted`, and found nothing: it takes the buffers back as `abandon()` does, and the node always retires.

**Cost.** Two messages a second to each local rank, of a new kind. A rank whose leader sits in a debugger for over ten
minutes gets `evicted`, and dies after twenty, if it waits for it. Each access to a local rank's buffer takes three system calls, where it took one. A leader holds one more
descriptor for each local rank, and the rank two more. A rank that abandons beside a stopped leader holds a copy of its open calls' buffers until that wakes.
