# "Reopen, or else split" loses the job at its first death

**Found by** an independent check of the bindings.

**How it showed.** After each restore a model split only if `reopen()` gave nothing, as the manual said. If the communicator was a local variable, the survivors split while the newcomer reopened. If the split left a rank out, that rank split alone. Both ended in `mismatch`.

**Cause.** A restore counts as going on, so it gives up a communicator that the failure had unwound. And `reopen()` answers alike for a rank that was left out and for a split that never was.

**Fix.** All ranks must decide alike, so a restore now compares what they have of each split (`client/names.hpp`). One that some have given up since the save loses its name on all. So does one that some have dropped, and none holds. Any other stands, and a survivor gets back
what the failure unwound. A rank that a standing split left out has its lone split answered by the library. A save closes what was given up, so that a newcomer does not find it later.

Only giving back what was dropped would not do: a death can find one row done with its part and the other not. To have `reopen()` say "left out" would break `if part:`.

**Cost.** One more allgather in the restore of a job that has split, of 8 bytes a rank for each communicator. A program that calls `reopen()` and then splits in any case, leaving a rank out, now gets `mismatch`.

At first a split stood whenever any rank held a part. An independent check lost a job in which one row had given its part up, and the other still held its own.
Another lost one to a death after the last call: the ranks that had ended had dropped their parts, so the newcomer split alone. They now count as holding them.

Some ranks may keep their parts, while others gave theirs up before the last save. Only the latter then split, which lost the job too. During the restore that looks just like a program in which some ranks have no use for their part, and never split again.
The two differ only once such a rank splits. So that call lets the split lapse and ends the era, and after the next restore all split. It costs such a program a second recovery and restore for each death.

**Test.** `engine.ReopenOrSplit.*`, and `jobs.AModelOutlivesADeath.with_its_rows_in_a_local_variable`, `with_a_split_that_leaves_a_rank_out` and `with_a_part_that_its_rank_discards`.
