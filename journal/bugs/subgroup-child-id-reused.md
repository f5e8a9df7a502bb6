# A subgroup that was opened again gave its children the ids of the old one's

**How it showed.** In an independent tester's program two ranks opened a subgroup, split it and kept only the child. Both were restarted and did the same again, with other keys. After one more restart, one
successful allgather gave them different bytes, and both were rank 1. If they also reopened the old child, both aborted. It happened in every run.

**Cause.** A subgroup's id is a hash of its name and ranks, and a split's is one of the parent's id and the call's number. Only the members' nodes remembered that the name was spent, and they had restarted. So the
second subgroup's split had the id of the first one's, which was still open.

**Fix.** The record of every split names the subgroup that it descends from, at any depth. A node that is admitted counts all those as spent, whether or not it is in the descendant. The second `subgroup()` is therefore
`refused`, as its description always said, and the world's `reopen()` finds the child. A later descendant can only come of one that was open at the admission, so none is missed.

New ids for the second one's children would not have been enough. The old children would still name it as their parent, and a recovery would take their split for one that it had yet to make.

**Other ways to one id.** They would need a parent to use a number twice. One that a survivor holds goes on from the survivor's number, and one that lost all its members from the admitting map's, shifted by 32 bits.
A subgroup that is itself still open was already spent by the admission. That leaves a collision of the 64-bit hash. This is by reading.

**Test.** `engine.Subgroups.ANameStaysSpentThroughRestartsWhileADescendantIsOpen` fails without the fix, for a child, a grandchild and a great-grandchild.

**Cost.** A split's record is one id longer, which changes the protocol. A program that ran its set-up again after all members of such a subgroup had restarted must now reopen the child, or use another name.

An independent tester ran the first cases again. The second `subgroup()` is now refused, and no result was wrong. One of the programs then waits for a restart that it no longer causes.
In 204 real jobs of random splits, subgroups, closings and eight rounds of restarts, a fresh name was never refused, one with an open descendant
always was, and all members had the same error.
