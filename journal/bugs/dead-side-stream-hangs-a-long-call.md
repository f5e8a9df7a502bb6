# A side stream that dies in silence hangs a long call

**Found by** an independent check of the core.

**How it showed.** With emulation off, a link lost all packets for about 2.5 s in a long sum. The sum never ended, with no warning and no new map. So it was after a firewall had forgotten the idle side streams.

**Cause.** A side stream dies of `TCP_USER_TIMEOUT` with bytes in the kernel. By reading, `OutgoingStream::serve()` leaves it `ready` for the next write to find, and none comes. The reader hears no reset, and waits. Why no later redial mends it was not traced.

**Fix.** None yet. The writer could fail the connection when a ready stream hangs up, and the reader when a gap lasts.

**Test.** `jobs.BehindAFirewall.streams_that_it_forgets_only_delay_a_long_call`, a known issue. The link recovered from about a quarter of such strikes, for a reason that was not traced, so the test strikes again. The outage has no test of its own: it must end within a few tenths of a second, which a busy host cannot be held to.
