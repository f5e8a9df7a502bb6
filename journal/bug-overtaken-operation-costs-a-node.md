# An overtaken operation cost a correct program its node

**How it showed.** In an independent check, operations shared scratch space, and one slept and was overtaken. An unrelated exception had been thrown and caught
while its request was open. Its node ended its incarnation, since the operation "cannot be shown to give what it gave before an exception".

**Cause.** Two fixes met. [The turns](bug-operations-share-scratch-space.md) would have thrown the spoilt result away, and run the operation again. But before that,
[the guard](bug-exception-destroys-a-table.md) compared it with the snapshot's, and acted on the difference.

**Fix.** The guard still compares every use. If the bits differ, it leaves what it would have done with the turn, and skips the turn's other uses. That is done if the
result is kept, before the node is given it, and is dropped with a result that is thrown away. The next try is compared afresh, and cannot stand if the snapshot has been lost meanwhile.

**Test.** `jobs.SharedScratch.a_result_that_is_thrown_away_need_not_agree_with_a_snapshot` lost its node before. In `the_one_that_is_kept_must`, the exception does destroy something,
and the second try must still end the incarnation.

**Cost.** An operation whose table is gone may run on it again, if it was also overtaken.
