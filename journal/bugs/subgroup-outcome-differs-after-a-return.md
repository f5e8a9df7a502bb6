# A rank that came back had another failure of a subgroup than the rest

**How it showed.** An independent check of the promises had a `subgroup()` fail because rank 1 was killed. Rank 2 was killed too, and rank 1 came back. Ranks 1 and 3 then both made the call:
rank 3 was told that rank 1 had left, and rank 1 that rank 2 had. It also showed in three of six random jobs with many restarts. No data was wrong.

**Cause.** [Nodes that keep a failure](subgroup-outcomes-differed.md) report it only if they have been invited. A caller with an absent member asks for a decision at once and invites nobody, and
any other invitation can be overtaken by a recovery. The decision then made a new failure.

**Fix.** If a node that has come back holds a pending subgroup, the first decision to name it does not fail it. That decision serves as an invitation to every node, and the next one has the kept failure, if there is one.

**Test.** `engine.Subgroups.SoHasOneThatCallsAfterAnotherMemberHasDied`, which had two outcomes without the fix.

**Cost.** Such a subgroup's failure takes two recoveries instead of one. A recovery's report has two more fields.

An independent tester reran the first case and eight random jobs, the three that had failed among them, and saw no breach.
Nor did a failure differ in 42 more jobs, whose restarted ranks called earlier subgroups again.
