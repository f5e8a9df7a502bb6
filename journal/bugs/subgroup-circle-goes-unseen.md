# Two ranks that waited for each other in `subgroup()` hung if the members between them did not call

**How it showed.** An independent tester had ranks 0 and 2 of a 1x3 mesh give a subgroup of all three different names, while rank 1 was in a barrier. Neither had an outcome after 20 s,
though [such a circle](subgroup-hung.md) should be a `mismatch`.

**Cause.** A blocked rank's node asked for a decision only if it had heard of another subgroup. An invitation goes only to neighbours in the call tree, and one that has not called passes nothing on.

**Fix.** It also asks if no decision has yet named the subgroup in which the rank is blocked. That decision opens the subgroup on all its members' nodes, so each then knows what waits for its ranks.

**Test.** `engine.Subgroups.ACircleIsFoundThoughTheOtherMembersNeverCall`, which hung before for seven of its eight pairs. The tester's program now ends.
`ALongWaitForOneMemberCostsOneRecovery` bounds the cost.

**Cost.** A subgroup for which a blocked rank waits for 1.5 s costs one recovery, even in a correct program, however many wait and for however long.

An independent tester ran real jobs on four grids. All 24 circles of two or three ranks were a `mismatch` within 5 s, while the other members never called. All 24 correct subgroups with members that
came up to 5 s late opened, for one recovery each. No older test was changed.
