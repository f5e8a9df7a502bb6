# A node was evicted behind an only link that lost three packets in ten

**Found by** an independent check of [the fix for dead streams](dead-side-stream-hangs-a-long-call.md).

**How it showed.** On a line of three, the kernel dropped 30% of the last link's packets, both ways, during long sums. The healthy node behind it was evicted within 40 s, in 2 of 6 jobs.

**Cause.** A stream stalls for a second and is reset. The next connection's handshake needs several segments in a row, and each that is lost costs up to a second. So no frame came for 3 s,
though calls between the two nodes were getting through all the while. Those counted for nothing, since a kernel takes calls for a stopped process too.

**Fix.** Such a call now carries one signed segment, which says that the caller runs. The callee's first byte shows that it does. Either is a sign of life (`LinkChange::runs`), for up to 10 s after the link's last byte.
A stopped process gives neither, and is evicted after 3 s as before.

**What was tried.** At first only the caller drew a conclusion, and 1 of 20 jobs still lost the node. Its own stream had stalled and its reset was lost, so the other end saw mere silence, and made no calls.

**Test.** `jobs.ALossyOnlyLink.*` hold that worst moment for 7 s, and for ever. The first fails without the fix. With `numgen random mod 100 < 30 drop` as their rule, for 40 s, none of 40 jobs lost the node.
That form is not in the suite, since chance can always lose every packet for 3 s.

**Cost.** A node whose link passes new calls but not a byte of any connection is evicted after 13 s, where it was 3. The word has no nonce, so someone who replays it can cause the same delay.
