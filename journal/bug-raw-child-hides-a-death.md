# A child of _Fork hid a rank's death, and the job hung

**How it showed.** An independent check killed a local rank whose child of `_Fork` lived on. All other ranks hung.

**Cause.** A leader and its local ranks knew of each other's end only from their socket, which the child held open.

**Fix.** Each watches a pidfd of the other. An `exec` does not show there, so twice a second a leader also looks whether
a local rank's address space still exists. To other nodes, a dead leader with such a child is still only silent.

With `evict-silent` off, they then waited until the child ended. So each link of such a job has two lifelines: idle TCP connections, one for each
end, which keeps it in a thread with a table of descriptors of its own (`os/socket_keeper.hpp`). No child inherits that. An orderly close says that the
process has ended. Whatever else gives a lifeline up resets it, which says nothing.

**Test.** `jobs.LostPartner.a_raw_child_does_not_hide_*`, for a local rank's death and `exec` and for a leader's death.
All three hang without the fix.
An independent check read the fix and reran the first case, which held.
`a_raw_child_does_not_hide_a_leaders_death_if_the_silent_are_waited_for` and
`nor_does_it_then_hide_the_end_of_a_nodes_only_rank_over_tcp` hang without the lifelines.

**Cost.** One descriptor on each side. With `evict-silent` off, as under the drop-in, a node has one more thread and five more descriptors, and a link takes two more
handshakes, of a new kind. A lifeline that the network has reset is made again only with its link's next connection.
