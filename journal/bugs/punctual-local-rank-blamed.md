# A punctual local rank was blamed when its leader was paused

**How it showed.** An independent check paused a leader across a deadline. Its local rank, which had called before the
others, was named as late.

**Cause.** A call was stamped when the node read it.

**Fix.** A local rank stamps its own calls, if it is in its leader's time namespace. After a gap of 10 ms, a node reads
all that its ranks have sent before it acts on what came over its links.

**Test.** `jobs.LostPartner.a_punctual_rank_is_not_blamed_for_its_leaders_pause`, which fails without the fix.
An independent check reran the first case, which held, and found [the same for a leader's own
call](punctual-leader-blamed.md).

**Cost.** A call's message has one more field. A leader reads each local rank's socket up to 100 more times a second.
