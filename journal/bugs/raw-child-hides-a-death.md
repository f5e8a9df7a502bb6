# A child of _Fork hid a rank's death, and the job hung

**How it showed.** An independent check killed a local rank whose child of `_Fork` lived on. All other ranks hung.

**Cause.** A leader and its local ranks knew of each other's end only from their socket, which the child held open.

**Fix.** Each watches a pidfd of the other. An `exec` does not show there, so twice a second a leader also looks whether
a local rank's address space still exists. To other nodes, a dead leader with such a child is still only silent.

With `evict-silent` off, they then waited until the child ended. So each link of such a job has two lifelines: idle TCP connections, one for each
end, which keeps it in a thread with a table of descriptors of its own (`os/socket_keeper.hpp`). No child inherits that. An orderly close says that the
process has ended. Whatever else gives a lifeline up resets it, which says nothing.

That brought a worse bug, which an independent check found: a proxy that closed idle connections had a paused node evicted. So a lifeline is now refused if the
callee sees it come from another port than the caller's. And when one closes, the neighbour is asked for another, and is taken for dead only if it has not answered in 1.5 s.

**What is left.** Behind a proxy there is then no lifeline. A death, and a pause during which the proxy closes the connection, both show as a close and then
silence, and the second must be waited for. A NAT that changes ports looks like a proxy. Before Linux 5.9 the thread gets no table of its own, and no other way was tried.
A later look found that the child is not even needed behind a proxy. A plain SIGKILL went unnoticed there too, for the 10 s that it was watched. Only a refused call shows a death, and a proxy takes every call.
It then closes one that it cannot pass on, whether the node is dead or cut off, so that is no proof. Keeping the sockets from the child would therefore not mend that case.
Something that closes idle connections in an orderly way, and keeps their ports, can still have a node evicted that is paused just then.

**Test.** `jobs.LostPartner.a_raw_child_does_not_hide_*`, for a local rank's death and `exec` and for a leader's death.
All three hang without the fix.
An independent check read the fix and reran the first case, which held.
`a_raw_child_does_not_hide_a_leaders_death_if_the_silent_are_waited_for` and
`nor_does_it_then_hide_the_end_of_a_nodes_only_rank_over_tcp` hang without the lifelines.
`jobs.Proxies.one_that_closes_idle_connections_does_not_make_a_paused_node_look_dead` fails without the look at the port, and
`behind_one_that_cannot_be_seen_a_node_is_called_before_it_is_taken_for_dead` without the question. `a_raw_child_does_not_hide_a_death_behind_one` is expected to fail.
That check also started jobs of 144 nodes, and nodes at every limit on descriptors (50 are enough, where 44 were), and ran the drop-in without `close_range`. All held.

**Cost.** One descriptor on each side. With `evict-silent` off, as under the drop-in, a node has one more thread and five more descriptors, and a link takes two more
handshakes, of a new kind. A lifeline that the network has reset is made again only with its link's next connection. A death behind a raw child takes 2 s to notice.
