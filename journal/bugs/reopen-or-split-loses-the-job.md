# "Reopen, or else split" loses the job at its first death

**Found by** an independent check of the bindings.

**How it showed.** After each restore a model split only if `reopen()` gave nothing, as the manual said. If the communicator was a local variable, the survivors split while the newcomer reopened. If the split left a rank out, that rank split alone. Both ended in `mismatch`.

**Cause.** A restore counts as going on, so it gives up a communicator that the failure had unwound. And `reopen()` answers alike for a rank that was left out and for a split that never was.

**Fix.** None yet. A restore could give back what was dropped since the failure, and `reopen()` could say "left out". Splitting again after every restore works.

**Test.** `jobs.AModelOutlivesADeath.with_its_rows_in_a_local_variable` and `with_a_split_that_leaves_a_rank_out`, a known issue.
