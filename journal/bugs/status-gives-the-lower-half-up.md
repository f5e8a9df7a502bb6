# `status` does not say that the lower half can be brought back (open)

**Found by** an independent check of [the casting vote](half-the-nodes-restart.md).

**How it showed.** The ranks of the first of two machines were killed. The launchers waited, and advised `--rejoin`. `gridcast status` only said to check the network.

**Cause.** `may_return` in `src/observe/status_formats.cpp` still has the rule that the lowest node must survive.

**Test.** `jobs.MisleadingReports.status_says_to_bring_the_lower_half_back` is expected to fail. No fix was tried.
