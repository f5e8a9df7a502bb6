# A second process of a node put a link out of step, and the job stalled

**How it showed.** An independent tester ran a second process of a live node for under half a second. Long after it had gone, no node had an outcome, for 12 to 48 s or for as long as was watched (9 of 10 runs). No result was wrong.

**Cause.** A link's session is known by the names of its two ends. The neighbour heard process A, then B, then A, and began its counts of packets afresh each time. But it kept its own name,
so the second session with A had the id of the first, and A had kept its counts.

**Fix.** An end takes a new name before it would meet a replaced process under the same two names. A plain restart goes as before.

**Test.** `jobs.TwoAnswersOfOneNode.a_second_process_that_soon_ends_does_not_stall_the_job` failed in 4 of 6 runs without the fix, and a fifth did not end in 100 s. With it, 16 of 16 passed, and so did the tester's script, 4 of 4.

**Cost.** Up to 64 names a link.
