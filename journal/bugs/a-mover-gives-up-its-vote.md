# A move cost the job its majority

**How it showed.** An independent check of the core silenced the idle row of a 3x3 job just before a save. The save needs no idle node, so it sent two holders' ranks home. Four nodes of nine could then vote, and the
job lost its checkpoint, in 5 of 5 runs. The audit met the same by chance in `steps-disk-0`, once it no longer excused a job that begins again: two movers and two deaths were half of eight.

**Cause.** A mover ended its incarnation by the last map, and so gave up its vote before the next was agreed. Any node that had died unnoticed, or died in that recovery, counted against the majority together with it.

**Fix.** A mover asks for a recovery, says in its survey that it wishes to go, and votes. The leader leaves it out only if those who answered stay connected, and can hold all ranks. It retires once it has that map, and
otherwise stays. Paxos allows any value, so the quorums are as they were.

At first a mover also stayed if a holder had died and spares were short. But the save then fails, and named ranks as moved that had not. So it goes in that case.

A survey before the move, and then a departure as before, would have needed no new field. But it takes two maps, and a death in the second recovery still costs the majority.

**Test.** `engine.Moves.MoversVoteUntilAMapLeavesThemOut`, `ANodeStaysIfItsSpareHasJustFallenSilent` and `jobs.MovingToSilentNodes.*`. `tests/model/movers.pml` catches `mover-gives-up-its-vote`.

**Cost.** A survey's findings have one more field. A move still takes one map, and the old holder hears `moved` after it, where that was before.

**What is left.** A mover that asks too late for a map which another has just called for goes at once, as before, if that map can do without it. Only deaths between that survey and the next then count with it.
And if a holder dies while a mover must stay, as the only way to others, `left()` still names its ranks.
