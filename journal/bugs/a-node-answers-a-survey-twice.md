# Two processes of one node answered one survey, and healthy nodes crashed

**How it showed.** An independent tester found two ways. A node hung, was evicted and was started again elsewhere; the old process woke and called `rejoin()`, and 1 to 8 of the 8 healthy nodes
aborted in the planner (10 of 10). And a node restarted twice while a survey waited for a paused one, and answered it from both sides of a ring (6 of 6). No wrong result was seen.

**Cause.** Findings know only nodes' numbers. Each process reported the other's links as down, so the leader cut them all, and proposed a map that was not connected.
By reading, two joiners could also both have been admitted, and would then each have had a vote.

**Fix.** A leader proposes nothing from a survey that a node has answered twice. It surveys again, which is enough after a restart. If that is answered twice too, it tells the tree, and
each such process that is not a member keeps its links down for 5 to 10 s. Of two joiners, one comes back first. Only proposals are withheld, so the Spin model is as it was.

**Tests.** `jobs.TwoAnswersOfOneNode.a_restart_inside_a_survey_crashes_nobody` and `nor_does_a_process_that_wakes_after_it_was_replaced` both abort without the fix. The tester's two scripts now pass.

**A second look.** Another tester saw no crash and no wrong result in 12 random runs with two processes of a node, and 8 with rapid restarts. But before the first map, the joiner that came back first
waited for its other links until its twin was back too, and 4 of 7 jobs with several such nodes never began. It no longer waits. `one_of_two_gets_into_the_first_map` allows 55 s and takes 22. Without that fix, it took from 61 s to over 300.
The tester also found two older bugs: [a stall](second-process-puts-a-link-out-of-step.md), and [a fight for links](two-processes-fight-for-links.md).

**Cost.** A new kind of message. While an old process keeps asking to rejoin, the job has a short recovery every 5 to 10 s at the least.

**Not changed.** If a survey reaches only the old process, that is admitted, as a restarted one would be. The other is then cut off like any evicted node.
