# With two discarded parts, one death loses the job

**Found by** an independent check of the fix for [reopening or splitting](reopen-or-split-loses-the-job.md).

**How it showed.** A program reopened two names, and then split those that were missing. One rank discarded both of its parts. After a death all got `mismatch`, since that rank split alone.

**Cause.** The first split clears `Names::missed_`, so `lapses_by_split()` no longer knows that the second name was sought.

**Fix.** A call that makes a communicator no longer clears it. That also mends the same loss for a rank that the second split had left out. Each discarded part may cost one more restore.
Any other call still clears it, since a split that follows other work may be one that all ranks make.

**Test.** `jobs.SplitsAcrossARestore.outlive_a_death_with_two_parts_discarded` and `outlive_a_death_with_a_rank_left_out_of_the_second`.
