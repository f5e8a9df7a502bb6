# A node kept giving up its last link, and so froze the rest

**How it showed.** In a random schedule, the only link of a node was cut again and again, and ended at a member that kept pausing. Nobody had an outcome for 99 s. A developer's campaign found it, and
[recorded it](a-death-behind-a-flapping-link-is-noticed-late.md) as a cost of another fix.

**Cause.** Cuts and pauses together often left the node without a word for the suspicion timeout. The longer timeout that follows a fall needs word over another link, and it had none.
So it ended the session each time, and the next hello brought the link back. Each of these began the majority's wave again.

**Fix.** A node that has no other link up uses the longer timeout, heard or not (`LinkWatch::timeout`). It keeps nobody waiting, and has no majority without the link.
The other end's timeout is as before, so no death is noticed later by those who can go on.

**Test.** `RecurringFaults.ANodeDoesNotKeepGivingUpItsLastLink`. Its three jobs went without a success for 55, 57 and 38 s before, and one evicted the node. Now it is 16, 22 and 22 s.
They were chosen from eleven periods of the cuts. Two others still take 49 and 46 s, which is [the known issue](recurring-faults-freeze-the-job.md), and one takes 37 s where it took 24 and evicted the node.
Seed 3,000,071,856 waited 98 s, and now 16 s.

**Cost.** A node whose last link has lately fallen can take up to 16 timeouts to notice that it is alone, and so to begin `isolation-timeout`. No format changes.

An independent tester ran the test's three jobs as real processes, once each. Their longest waits were 8, 15 and 16 s, against 13, 18 and 33 s at `e07fd12`. A last link that had lately fallen, and was then cut one way, held the rest up no longer than before.
