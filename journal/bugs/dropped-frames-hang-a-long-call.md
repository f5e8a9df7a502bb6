# Frames that a relay drops hang a long call

**Found by** an independent check of the core.

**How it showed.** A relay dropped what one side stream carried for one sum. The stream stayed open, and no sum ended in the next minute. A dropped frame should close the connection, and cost only time.

**Cause.** No later frame came on that stream to fail its check. The writer's bytes were acknowledged, and the reader set no limit on a gap while all streams were open.

**Fix.** The reader's half of [the rule for stalled streams](dead-side-stream-hangs-a-long-call.md). Its clock runs only while the first stream brings more frames, so a paused writer costs no connection.

**Test.** `jobs.BehindARelay.frames_that_it_drops_only_delay_a_long_call`, and `StallClocks.*`.
