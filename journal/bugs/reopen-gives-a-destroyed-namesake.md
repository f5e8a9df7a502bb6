# `reopen()` gave a namesake that all its members had destroyed

**How it showed.** An independent tester's program made rows, and later made and destroyed more rows of the same name. A rank was killed before the next call, and reopened the destroyed ones. It got `mismatch`,
and the survivor in its true row waited (7 of 7 jobs). [Another fix](lost-ranks-communicators-pile-up.md) had just brought the same about where the two had different parents.

**Cause.** Closing is put off until a rank's next call, so the later one was still in the admission, marked as let go. `reopen()` took the latest without a look at that mark.

**Fix.** It prefers one that nobody has let go of. Nor does one that has been let go of hide an earlier one.

**Test.** `jobs.Communicators.reopen_passes_over_a_namesake_that_the_others_have_destroyed` fails in both forms without the fix.

**Cost.** It brought [two regressions](reopen-passes-over-what-was-unwound.md), whose file has the rule as it now stands.

An independent tester found a regression in the fix as first written. A rank that fails by an exception lets go of its communicators as it unwinds, and the mark outlives it. If the later of two namesakes had no other member,
the restarted rank was given the earlier. Its own sum then went into the others' call, which succeeded with 1003 for four ones (5 of 5 real jobs; 0 of 5 before the fix, at `a1d7ac8`, with SIGKILL, or with a survivor in the later one).
The history check's restarts found no breach in 22 jobs.
