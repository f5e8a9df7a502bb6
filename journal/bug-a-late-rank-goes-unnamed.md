# A late rank went unnamed

**How it showed.** A rank called after twice the deadline, while a pause held the recovery up. The failure named nobody, and said
that all had called in time. An audit had seen this behind cuts, and its check had been loosened.

**Cause.** Nodes share no clock, so each reports how long ago its ranks called, and the leader allows for the whole length of the
survey. After a long one it could blame nobody.

**Fix.** If all have called, and the survey's length leaves it open whether the last was late, the leader surveys again before it
proposes. To the agreement that is only a higher ballot. The audit's `late_named` no longer excuses a job after a cut or a pause.

**Test.** `LateRank.IsNamedThoughAPauseHoldsTheRecoveryUp`, which failed before.
An independent check reran the first case: the rank was named in all of 16 real jobs.

**Cost.** A report has a new flag. A deadline that is shorter than four surveys may cost up to three more of them. After those the
leader decides all the same, since faults that recur must not keep it from deciding, and may then name nobody.
