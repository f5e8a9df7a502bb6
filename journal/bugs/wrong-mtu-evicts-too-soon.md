# A wrong MTU evicts a node after 3 s

**Found by** an independent check of the core.

**How it showed.** A node's only link lost each packet of over 1,500 bytes for 9 s. The node was evicted after 3 s, where 10 to 20 are promised.

**Cause.** Three things.

1. Hellos waited in TCP behind the first long packet, so the link was silent. A connection was replaced only after an answer by a way round, or by the kernel after 3.2 s.
2. No new connection could have been made, since a neighbour's greeting is itself over 1,500 bytes.
3. The test for long packets counts losses, and TCP hides them.

**Fix.** [A stalled stream is replaced](dead-side-stream-hangs-a-long-call.md) after a second, so the kernel's timeout no longer decides. The greeting goes in segments of 500 bytes. While the link is up, the new connection begins with a sign of life,
and the stall counts as twelve losses. With a namespace for each node and an MTU of 9,000, a fault that lasted left the node out after 11.5 to 14.4 s, one way or both, with side streams or none.

**What failed.** At first the sign of life was sent on a link that had fallen, too. Each hello shared a segment with a trial, and was lost with it. So the other end heard life and never the fall, and waited for ever.
A trial now gets a segment of its own. And with a way round, the older test for silence replaced the connection every 40 ms, too soon for any stall to count. It now does so once for each packet.
The map that was to go round the link then waited 12 s, since its survey shared a segment with dozens of resent headers. For 5 s after a stall, frames now share none. More hellos then came, so a missing acknowledgement lost its excuse,
and 5 of 10 nodes were left out after 8.4 s. A counted stall now excuses it.

**Test.** The three tests of `jobs.BehindAFirewall` that lose long packets.
