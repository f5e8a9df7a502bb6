# Links that slowed down together took a map for every few

**How it showed.** With a tenth of the links of 1,024 nodes slow, a timestep of 4.5 s [took 203 s and 38 maps](planning-silences-a-node.md). Every node routes again for each map.

**Cause.** A link was reported only once it had lost a quarter of a second, which those that the routes hardly used had not. The new routes then found the next few.
Yet an emulated link's transmitter shows its rate from hellos alone.

**Fix.** The quarter of a second is what makes a link worth a map of its own. When a map is being made anyway, a node reports each link whose transmitter has been short in its last readings.

That left two ways to many maps. Links heal one by one, each after a test of its own: on 1,024 nodes, that made 19 maps in one timestep, and each threw unfinished plans away.
And a real link shows its rate only by a backlog, so it cannot be found before a route uses it: a tenth of a simulated 12x12 torus's took 8 maps at 10% of their rate, and 17 at 2%.
So a node now interrupts a collective for a rate or a healed link only once the map has been in use for as long as the node waited for plans under it (`membership/planning_debt.hpp`).
Changes that come meanwhile share a map, and such planning takes at most about half of the time. The clock decides only when a map is asked for, and never what is planned.

**Test.** `jobs.SlowLinks.many_that_slow_down_at_once_take_few_maps`, on a simulated 12x12 torus: 2 maps and 7 s, where it took 11 and 9 s.
`SlowPlanning.LinksThatHealWhileNodesPlanShareOneMap` had 7 maps without the second fix, and `ALinkThatCostsLessThanPlanningDidInterruptsNoCollective` shows it for a slow link.
[The main job on links that wear out](../measurements/slow-grid.md) has times on real processes.
An independent check read the change, in which time decides only when a map is asked for, and ran four schedules with hundreds of slow links under ASan. It found nothing.

**Cost.** A map may list slow links that no route would have used, and another is made when they heal. A link that slows down may be used for as long again as the last planning took. No format changed.
