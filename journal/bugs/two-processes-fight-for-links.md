# Two processes of one node fight for its links (open)

**How it showed.** An independent tester woke a hung process after its node had been started elsewhere. On a line of seven there were over 200 maps in 30 s, and the healthy node behind it was evicted 13 and 19 times.
On a 3x3 mesh, node 0's replacement was evicted, and stayed out until the old process was killed. Nothing crashed, and no result was wrong.

**Cause.** A node calls its eastern and southern neighbours, and a new call replaces the line that they had. The loser calls again after 2 ms, even if it [has stepped aside](a-node-answers-a-survey-twice.md).

**What was tried.** No change to the code. A process that keeps losing fresh lines could call less often. But a link that keeps being reset looks the same to it, and must come back at once, so that was too wide a change to make late.

**Test.** `jobs.TwoAnswersOfOneNode.nor_does_one_that_stays_cost_a_healthy_node_its_place` is expected to fail.
