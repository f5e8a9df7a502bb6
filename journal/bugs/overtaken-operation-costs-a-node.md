# An overtaken operation cost a correct program its node

**How it showed.** In an independent check, operations shared scratch space, and one slept and was overtaken. An unrelated exception had been thrown and caught
while its request was open. Its node ended its incarnation, since the operation "cannot be shown to give what it gave before an exception".

**Cause.** Two fixes met. [The turns](operations-share-scratch-space.md) would have thrown the spoilt result away, and run the operation again. But before that,
[the guard](exception-destroys-a-table.md) compared it with the snapshot's, and acted on the difference.

**Fix.** At first a difference counted only once the result was known to be kept. Since then [overtaking has been undone](operations-share-scratch-space.md), so no result is spoilt or
thrown away, and the guard again acts on a difference at once.

**Test.** `jobs.SharedScratch.an_exception_during_its_sleep_costs_no_node` lost its node before. In `unless_it_destroys_what_the_sleeper_refers_to`, the exception does destroy something,
which must still end the incarnation.

**Cost.** None of its own.
