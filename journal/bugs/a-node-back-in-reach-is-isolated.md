# A node that was back in reach was isolated by a long recovery

**How it showed.** In a developer's campaign of [recurring faults](recurring-faults-freeze-the-job.md), a node was cut off for a moment. It was `isolated` when it had long been in reach again,
because pausing members kept any survey from ending for the whole `isolation-timeout`.

**Cause.** The clock began with a survey that found no majority, and only a survey that found one stopped it. So the time of a survey that was still under way counted as time without a majority.

**Fix.** A node ends its incarnation only if a survey shows the lack after the timeout: the last one, if no other has begun, or else the next that ends. No vote changes, since a node may always stay a member.

**Cost.** `isolated` comes later by as long as that survey takes. It ends for the same reason that any does (`membership/hold_down.hpp`).

**Test.** `jobs.SlowVerdicts.a_node_that_is_back_in_reach_*` failed before, and now also demands that the node keep its place. `a_minority_is_isolated_*` guards against a wait that never ends.
In the schedule that first showed it, 3,000,010,443, nobody is isolated now. It still fails, for a wait of 66 s beside pausing members, which is [a known issue](recurring-faults-freeze-the-job.md).

An independent tester repeated the test's outage with real processes. The node kept its place in 2 of 2 jobs, and was isolated in the one at `e07fd12`. A real minority whose surveys kept beginning again
was still isolated, up to 5 s later than before. The changed test is stricter than it was.
