# A save that moves ranks has two outcomes

An independent check of calls under random faults saw it once, and another made it repeat.

**How it shows.** A node retires in a save. Another is paused once it has voted for the step `entrust`, and is evicted. When it wakes, its save succeeds. The others' gave `restore_needed`. The checkpoint is confirmed, and nothing is lost.

**Cause.** `CheckpointSteps::hand_over()` takes any failure of `entrust` for an agreed one, and returns the save's success. But `evicted` says nothing of the others, for whom the step succeeded.

**Fix.** A rank that is left out of any step of a move gets that step's `evicted` or `isolated`.

**Cost.** None.

**Test.** `jobs.ASaveThatMovesARank`.
