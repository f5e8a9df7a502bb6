# A punctual rank is blamed in place of a late one (open)

**Found by** an independent check of [the second fix for late ranks](a-late-rank-goes-unnamed.md). The bug is older than that fix.

**How it showed.** Real jobs of 8 and 12 nodes had links of 20 ms and a deadline of 200 ms. One rank called after 170 ms, and a distant one after 205.
In some of them, every `deadline_missed` named the first alone. The promise names the last to call. Without the first, the late rank was named.

**Cause.** By reading: `latest_caller` compares ages that are each taken when the survey reaches that node, so a rank near the leader seems to have called later than it did.
Also, of two subtrees' `late_caller`, the higher rank is kept, whichever called last.

**Test.** `jobs.MisleadingReports.the_last_to_call_is_blamed_and_not_the_one_before` is expected to fail. It is simulated, since chance picks a real job's leader. No fix was tried.
