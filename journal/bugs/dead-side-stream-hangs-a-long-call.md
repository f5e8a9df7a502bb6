# A side stream that dies in silence hangs a long call

**Found by** an independent check of the core.

**How it showed.** With emulation off, a link lost all packets for about 2.5 s in a long sum. The sum never ended, with no warning and no new map. So it was after a firewall had forgotten the idle side streams.

**Cause.** A side stream died of `TCP_USER_TIMEOUT` with bytes in the kernel. `OutgoingStream::serve()` left it `ready` for the next write to find, and none came. The reader heard no reset, and set no limit on a gap.
No redial mended it, since only an answer by a way round prompted one, and only while the link was up.

**Fix.** One rule for every stream, in `runtime/links.hpp`. A writer times how long nothing is acknowledged, and a reader how long frames wait behind one that does not come (`transport/stall_clocks.hpp`).
After a second the node dials its neighbour, and resets the connection if that is answered while the stream still stands. A stream that hangs up fails its connection at once.

The dial keeps a slow port's connections alive: it waits in the same queue as the bytes, so it cannot be answered before they are acknowledged.

**What was tried.** At first the stalled end made the new connection itself. Then both ends call at once, and a firewall may pass only the usual caller. So it only resets the old one.
That got a node evicted once behind an only link that lost a fifth of its packets, probably since each lost SYN then cost a second. The dials now go on while a link is up and has no connection, and the first that is answered is used.

**Cost.** Such a stall delays a call by about 1.2 s, and counts as one loss against the link. A node makes one more system call for each stream, up to 13 times a second.

**Test.** `jobs.BehindAFirewall.streams_that_it_forgets_only_delay_a_long_call`, `jobs.Outages.*` and `SideStreams.BreakTheConnectionAtAWriterWhoseIdleStreamHangsUp`.
