# A stopped leader hung its local ranks for ever

**How it showed.** An independent check stopped only a node's leader. Long after the eviction, its local rank was still
in a barrier, in `abandon()`, or in `wait_for(100ms)`.

**Cause.** Nothing told a local rank that its leader did not run. And a timed wait with a later call open asked the node
a question, to be sure of having heard every outcome before that call's bytes.

**Fix.** A leader sends its local ranks a heartbeat. A rank that is owed an answer, and hears nothing for the suspicion
timeout and `isolation-timeout` of its own running time, dies. It cannot return instead, since a leader that woke would
use its buffers. With `evict-silent` off it waits. A timed wait now only reads what has come, unless
[the node has a backlog for the rank](bug-stopped-rank-holds-up-its-many-requests.md).

**Test.** `jobs.LostPartner.a_call_does_not_wait_for_ever_for_a_stopped_leader`,
`abandon_does_not_wait_for_ever_for_a_stopped_leader` and
`a_timed_wait_returns_and_a_stopped_leader_is_waited_for_if_the_silent_are`. All hang without the fix.
An independent check reran the first case, which held. That `abandon()` waits is still a bug, which the known issue
`abandon_returns_at_once_though_the_leader_is_stopped` shows. A rank cannot take its memory back from a leader that may
wake.

**Cost.** Two messages a second to each local rank, of a new kind. A rank whose leader sits in a debugger for over ten
minutes dies. Until then `abandon()` still waits.
