# A lossy link that also flapped stays in the map

**How it showed.** An independent check of [another fix](lossy-link-is-taken-for-flapping.md) cut a link for 300 ms in every second, which also reset or damaged packets. It stayed in the map at 90%.

**Cause.** Two outages put a link on probation, but ask for no map. Its losses do that, at the third. If other losses had got it a lower share before its second outage, nothing asked again.

**Tried, and undone.** An outage of a link that flaps, and that the map holds at a lower share, asked for a map if there was a way round.

**Test.** `jobs.SlowVerdicts.a_link_that_has_a_lower_share_is_left_out_once_it_flaps`, which is simulated, passed with that fix and failed once it was undone.

**Cost.** None.

An independent tester repeated the real jobs at `07ed893`. The link was left out within 2 s in all 8, and after 8 s or never in 7 of 8 at `e07fd12`. But so was a link that only damaged one packet in five, in 3 of 3 jobs,
and [the other fix's](lossy-link-is-taken-for-flapping.md) first test failed again, in 17 of 300 runs. It failed in 0 of 300 without this fix.
A link with a lower share greets less often, so mere losses look like outages there. To cut a link that works is worse than to keep a slow one, so the fix was undone.

Another independent tester then saw that test pass in 150 of 150 runs, as at `e07fd12`. On a starved core both builds cut its link in about half of the runs.
That test has the same faults and demands the same map as it first did, but no longer checks a sum.

**A second fix.** Only outages that one connection has outlasted ask for the map, from the second on, and only on a link that is known to be lossy (`LinkWatch::note_cut`). A damaged packet always breaks the connection,
so mere losses never ask. The test passes again. It costs a map, and no format changes.

A developer ran real jobs with such cuts for 30 s. A link that also damaged 3% or 10% of its packets was left out in 12 of 12, and in 6 of 12 before. One that damaged 20% or 30% and was never cut stayed in all of 18 jobs of 12 to 34 s.
The other fix's first test passed in 80 of 80 runs.

**Still open.** A cut in which the connection breaks does not count. So a link that damages 30% stayed in 1 of 6 of those jobs, and in 0 of 6 before, and one that damages less can take 10 s or more to go.
`jobs.SlowVerdicts.so_it_is_if_each_cut_breaks_its_connection` is expected to fail.

An independent tester saw a link that damaged 10% and kept being cut left out in 6 of 6 real jobs, and in 4 of 6 at `a1d7ac8`. One that damaged 5% to 30% and was never cut stayed in 30 of 30 on both builds,
also beside pauses, stalls or slowness, though on overloaded cores both builds often left it out. The test that passes again demands what it did.

**Since mended.** [A later design](../decisions/full-size-packets.md) closed what this entry leaves open.
