# A newcomer joins a batch behind its row

**Found by** an independent check of the core, in jobs under random kills.

**How it showed.** A loop redid batches of the world, each with a sum along the row and one over the world. A rank died and was restarted. It then waited for ever in its row's barrier, while its row waited in the world's sum.

**Cause.** The row's `membership_changed` unwinds batch N, which waits for nobody. So the row makes its sum of N+1 without the dead rank, while a slower row keeps N undecided.
The return fails N, and the newcomer begins with N+1. Nothing fails that, and no rank has ended it, so none counts as having skipped the call.

**Fix.** A rank that comes back has skipped every batch in which an inner call was made without it. Each node reports the last such number, the return fails all numbers up to it, and the newcomer begins after them.
Failing N+1 as soon as a change is due in it was weighed. That misses a row which is ahead for another reason, such as an open request.

**Cost.** Each of those numbers gives the same `membership_changed`. A communicator's report has one more number.

**Test.** `jobs.ARankThatReturnsToBatches.gets_in_step_if_its_row_has_gone_on_to_the_next` and `InnerCalls.ThatWereMadeBeforeARankCameBackAreNotMadeByIt`.
