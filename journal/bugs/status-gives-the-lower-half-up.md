# `status` does not say that the lower half can be brought back (fixed)

**Found by** an independent check of [the casting vote](half-the-nodes-restart.md).

**How it showed.** The ranks of the first of two machines were killed. The launchers waited, and advised `--rejoin`. `gridcast status` only said to check the network.

**Cause.** `may_return` in `src/observe/status_formats.cpp` still had the rule that the lowest node must survive.

**Fix.** It advises bringing either half back. It cannot see whether the lowest node's launcher lives. If not, the other launchers end the job and say why.

**Test.** `jobs.MisleadingReports.status_says_to_bring_the_lower_half_back`.
