# Two processes of one node fight for its links

**How it showed.** An independent tester woke a hung process after its node had been started elsewhere. On a line of seven there were over 200 maps in 30 s, and the healthy node behind it was evicted 13 and 19 times.
On a 3x3 mesh, node 0's replacement was evicted, and stayed out until the old process was killed. Nothing crashed, and no result was wrong.

**Cause.** A node calls its eastern and southern neighbours, and a new call replaces the line that they had. The loser calls again after 2 ms, even if it [has stepped aside](a-node-answers-a-survey-twice.md).

**Fix.** The incarnation in the map keeps the link (`bootstrap/link_claims.hpp`). A hello has a bit that says whether its sender is a member. While the process on a line has said so within the suspicion timeout,
another process's call is refused, unless that one is itself a member of the callee's map. A process that is refused on every side would never hear that it was left out, and would wait ten minutes for `isolated`. So the refusal
names the latest map that left an incarnation of that node out, and a member of an earlier map then gives `evicted`.

| not taken | why |
| --- | --- |
| A process that keeps losing fresh lines calls less often. | A link that keeps being reset looks the same to it, and must come back at once. |
| Whoever has the line keeps it, member or not. | Of two that are both joining, one may hold the link that the other needs to reach a majority. |
| The map lists every node's process. | Eight bytes a node in every decision, for what only neighbours need. |

**What is left.** A link that a neighbour makes to the old process's address stays with that process, since the replacement is never called. It then costs a survey every 5 to 10 s until its `start-timeout`.
A replacement that starts within 3 s of the old process falling silent waits out the rest of those 3 s.

**Tests.** In `jobs.TwoAnswersOfOneNode`: `a_second_process_that_stays_takes_no_link_from_the_one_in_the_map` and `a_hung_process_that_wakes_is_told_evicted_and_leaves_its_replacement_be`. Without the fix they
failed after 1.4 and 14 s, each with a node left out.

The second test once failed under load, after 300 s. It asked for the program's two lines side by side, in a file that the node's log writes to as well, and a warning waits only 20 ms for its turn.
In 1 of 48 loaded runs the warning came between them, and the process got in and summed in all 48. The test now passes over that one line.
