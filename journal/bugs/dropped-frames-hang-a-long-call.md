# Frames that a relay drops hang a long call

**Found by** an independent check of the core.

**How it showed.** A relay dropped what one side stream carried for one sum. The stream stayed open, and no sum ended in the next minute. A dropped frame should close the connection, and cost only time.

**Cause.** By reading, no later frame comes on that stream to fail its check, since only the first stream is padded. And `SideStreams::receive()` sets no limit on a gap while all streams are open.

**Fix.** None yet. A limit on that gap would also end [the hang after a stream's death](dead-side-stream-hangs-a-long-call.md).

**Test.** `jobs.BehindARelay.frames_that_it_drops_only_delay_a_long_call`, a known issue.
