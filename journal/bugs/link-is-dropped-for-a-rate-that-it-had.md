# A link was dropped for a rate that it no longer had

**How it showed.** The whole CI found it. `BlightSchedule.MayGiveUpASlowLinkForItsBacklog` said "link 56-67 was dropped for no reason", once recovery reports had grown by a field that takeovers need
(`ReplayProgress::last_save`). That only moved packets by microseconds. The bug was older.

**Cause.** The link was measured at 12.7 kB/s after 1.5 s, and sped up to 25 kB/s after 13.2 s. At 16.6 s it was given 53 kB, which it would have carried in 2.1 s. But a measured rate only ever falls, until a retest
gives the whole share back. So its node reckoned 4.2 s, which is over the suspicion timeout, and gave it up. That cost two maps, and no result.

**Fix.** A rate that was found earlier only raises the suspicion. `ClogTest` then measures what the link delivers for at least a quarter of a second, and the backlog must be too long at that rate too.
A link that has just been found slow is given up at once, as before. The tester and the seed are unchanged.

**Test.** That schedule, and `RealLinks.AreGivenUpForABacklogOnlyAtTheirPresentRate`. Both fail without the fix.

**Cost.** A link that is still as slow is given up later: in that test 0.59 s after the send, where it was 0.26 s. And a link that has sped up now keeps its message, which may be slower than the way round that its
fall had opened. At a fifth of its full rate, that test's job takes 7.2 s, where it took 5.7 s.
