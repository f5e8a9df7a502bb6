# Two links that damage long packets took turns, and pauses put a verdict off

**How it showed.** An independent tester had a proxy damage every long frame of real jobs ([the first record](an-only-link-that-loses-long-packets.md)). Two such links of one node held the job up
for 46 s or more, and one whose end kept pausing for up to 80 s. A developer saw the first again once the proxy took 200 ms over each new connection: 47 s in 4 of 4 jobs.

**Why the simulator missed it.** Each damaged packet breaks the connection, and the simulator made the next in 0.2 ms. So no hello was lost, and the link never seemed to flap.
`Setup::dialling` now sets that time. No scene had such a link beside pauses.

**Cause.** A link that is slow to reconnect has outages, so a map leaves it out as flapping before its verdict. With no data it is steady after 5 s, and back in the map after 5 s more.
The other link, which flaps by then, is left out in its turn, 2 s before its own verdict, and what was known of it is forgotten. Only the growing back-off ended that.

And the verdict's 12 s were counted on the sender's awake clock, which runs at a quarter of the rate if it pauses for 2 s in every 2.5 s.

**The attempt** (`b90e2c1`, since undone). If a map leaves a link out that has lost the same packet twice, while none as long has crossed, it stays on probation for as long as a bar would last (`LinkWatch::set_aside_if_unjudged`).
It still carries agreement, and is used once it is the only way. So the links are judged one after another, and that bars none which would not have been barred.

The time between two losses of the packet now includes the sender's pauses, up to one suspicion timeout. It still takes 16 losses. No vote or format changes.

**Its cost.** A link that was left out so, and has healed, is not used for 2 minutes while there is a way round. A node that keeps pausing now loses its place to 12 s of such damage, as any other does.
Each link still takes its own 12 s or more, so a simulated node with four of them held the job up for 22 to 107 s where a connection took up to 300 ms, and for up to 166 s at 600 ms.

**What it left open.** If the link is slow to reconnect and an end keeps pausing too, the packet is tried only once or twice between two pauses, and 16 losses take 40 s or more: up to 149 s at 300 ms, and over 3 minutes at 600 ms.
To ask for fewer would bar links that are merely lossy, and was not tried.

**What it gained.** `jobs.DamagedData.two_links_*` waited for 27 and 26 s, against 56 and 58 s without it. `a_link_is_given_up_in_time_*` waited for 14 s, against 45 s.

In 12 real jobs with two such links, and connections that took 100 to 300 ms, the longest wait fell from 50 s to 28 s. In 4 with one link and a pausing end it fell from 45 s to 15 s.

**What it broke.** An independent tester saw real jobs wait 28 s for two such links, against 47 s at `a1d7ac8`, and 15 s against 45 s for one with a pausing end, and no sum was wrong.
But a healed link stays set aside even if the node's other link then damages 80% of its long packets: each sum took 8 to 22 s in 4 of 4 jobs, where `a1d7ac8` used the healed link and waited 4 s at most.
And a node that pauses for 2 s in every 2.5 s, behind an only link that damages 95%, lost its place in 7 of 9 jobs, and in 0 of 6 at `a1d7ac8`, which went on at a sum in about 10 s.

**Why both parts were undone.** Each harm is the other side of the gain. A link that carries no data cannot show that it has healed, so to set it aside breaks the promise that a healed link is soon taken back.
And only the number of tries tells a link that loses 95% from one that loses all, so an earlier verdict on a pausing sender is wrong more often. Both are worse than the delays, which are back.
Not tried: to probe a link that is set aside with long packets, or to choose the less suspect of two links on probation.

**Tests.** All are simulated, in `jobs.DamagedData`. `two_links_*`, `a_link_is_given_up_in_time_*` and `so_is_one_that_is_slow_to_reconnect_as_well` are expected to fail.
With the attempt, `a_healed_link_is_preferred_*` waited for 40 s in both scenes, until their end, and now for 1 and 12 s. In both scenes of `a_pausing_node_keeps_its_place_*` the node lost its place, and now keeps it.
`a_healed_link_is_used_*` and `pauses_do_not_*` pass either way.

**Also open,** and found by a developer with those scenes: on the mesh, a link that damages 80% and reconnects in 100 ms held a sum up for 40 s, until the scene's end, with and without the attempt.
It needs no earlier damage of the other link: without that, the waits were 6 to 36 s at 50 to 150 ms. The cause was not looked for. `so_it_is_if_they_reconnect_sooner` is expected to fail.

After the undoing, the tester's real jobs made about 390 sums in 100 s beside the worse link, and waited 3 s at most (4 jobs). The pausing node kept its place in 4 of 4, at 8 to 12 sums in 100 s, with one wait of 40 s.

An independent tester found the undoing whole: `src/membership` differs from its state before the attempt only by the later fix for lossy links that are cut, whose test still passes. In 6 real jobs behind a proxy no sum was wrong.
A healed link beside one that damages 80% cost 3 s at most, as at `a1d7ac8`. Two links that damage everything cost 49 and 60 s, against 79 and 87 s there. The pausing node was tried only in the simulated tests.

**Since mended.** [A later design](../decisions/full-size-packets.md) closed what this entry leaves open.
