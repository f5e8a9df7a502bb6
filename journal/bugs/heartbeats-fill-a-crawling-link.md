# Heartbeats filled an emulated link that crawled and was the only way

**How it showed.** Over a link of 250 bytes a second, a sum of one number had not ended after 200 s.

**Cause.** Hellos alone are 640 bytes a second. They and the pings kept the link's control lane full, so it lost whatever else came. Below 128 bytes a second the lane
also held only one packet, and two ends that both saw a gap filled it with their requests to resend.

**Fix.** On a link that needs over 20 ms for a header, a hello goes only once the lane has been idle for as long as it takes, and a ping for twice that (`fabric/link_queue.cpp`).
And the lane has room for three numbered packets.

**Test.** `jobs.SlowLinks.one_that_crawls_and_is_the_only_way_only_delays`, which was expected to fail. Its three sums take 14 s, and 133 s at 37 bytes a second.
At 25 they had not ended after 200 s, though maps were still agreed. Below 21 a single packet outlasts the suspicion timeout, so the link counts as cut.
An independent check found that such a link also needs the longer timeout that follows a fall. Since [that was narrowed](a-death-behind-a-flapping-link-is-noticed-late.md), the sums take 87 s at 62 bytes a second, as before, and 291 s at 37.

**Cost.** None seen. Only emulated links of under 3,200 bytes a second are affected.
