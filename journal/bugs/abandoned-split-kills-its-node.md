# Abandoning a local rank's split killed its node

**How it showed.** An independent tester paused a leader while its local rank was in `split()`, and had another thread call
`abandon()`. The leader woke, found "a buffer out of reach", and killed the node, which should have been able to rejoin.

**Cause.** A rank [takes its buffers back](stopped-leader-hangs-local-ranks.md) from a stopped leader, and leaves it copies.
A split keeps its colours and keys apart from other calls' buffers, so no copy was made of them.

**Fix.** `PendingCall` names all the memory that the node may reach, and both the call and the copies go by that. There is no
other: a node reaches a rank's memory only through a call's input and output, and two flags that are never freed.

**Test.** `jobs.LostPartner.a_leader_that_was_about_to_read_an_abandoned_splits_colour_lives`, where the node dies without the fix, and
`so_does_one_that_was_about_to_write_the_others_colours`.

**Cost.** None.

An independent tester reran the first case with 200 pauses of the leader: all 205 abandoned splits were followed by a rejoin, and no rank died. Each new test passed 20 times of 20 on a busy host.
On the old source, both lost two ranks.
