# Measuring what a link carries

## The problem

A link was either trusted or left out, by [thresholds](judging-links.md) that were wrong both ways. Plans
can now [use a rate](slow-links.md), so the map needs one for each link: losses included, in coarse steps,
and with no storm of maps. The old test sent trains for the full rate over a link at 1%, and the simulator
had no real links, so half of it could be deleted with no test failing.

## One rule

**A share is lowered once the link has lost 0.25 s by carrying less**, which is about what a map costs. So a
link at a tenth is mapped after 0.3 s of work, one at 0.8 after 1.25 s, and one that the job hardly uses not
at all. A share goes up only to full, after a back-off that grows fourfold, and only if the link carries a step
more than its share. A link that swings between 0.2 and 1 every 4 s makes two maps in a minute at most.

## Where the evidence comes from

| option | |
| --- | --- |
| Trains over the link, round it and over it again, as before | Costs most where the link is slowest, and a train that shares a port says little about a rate. |
| TCP's own count of acknowledged bytes | Acknowledgements wait in the sender's own port. In simulation, a growing queue there halved the rate that they showed, and then doubled it. |
| Each packet's one-way delay, timed by the receiver | Exact and free, but a starved receiver looks like a slow link. Not built. |
| **The transmitter's busy time, where the queue is ours** | Exact, from any packet, and sends nothing. It is what a switch's port counters would give. |
| **Otherwise the job's own backlog, timed by pings round the link** | A ping that overtakes data proves that the link had work. One train round it then shows whether the ports had room. |

No detector asks whether it is emulated. Each reads a counter that stays at zero on the other kind of link.
That makes an emulated link far easier to measure than a real one, so real ones have their own tests.

**Losses.** Three losses give too rough an estimate, so they only bring the step below full, which names the link.
It goes lower by the same rule as above, with lost bytes and time without a connection as the cost. Four links
that damage one packet in 100 stay at 90%.

**Cheap tests.** Nothing is sent over a link to find it slow. A train round it starts at 32 kB and grows only
while it is quick. A retest tops the link up to a step above its share, and stops when two pings are waiting.

## A slow port

My first design read it from the same train: no rise at the sender meant its port. It almost never fired. In a
ring the queue forms at the slow node's intake, where no ping overtakes anything, and the node itself has no
backlog. Counting late answers too found the port, but set off trains on every node when `bandwidth` was ten
times too high (7.0 s for a job of 5.0). Measuring the port by acknowledgements then failed as the table says.

So a port has a test of its own. Padding goes to all four neighbours and back, and the node counts its own intake.
Four slow links let that rise, and a slow port does not. It must fail twice, since a starved host fails once.

## A wrong `bandwidth`

Ten times too low cost nothing on the 8x8 kernel grid. Ten times too high cost 0.4 to 0.6 s, all in the sum. I
suspected the packets, which that makes 1.8 times as large, but it was the pacing:

| the port paced at, MB/s | the setting, 125 | 14 | 12.5, the truth | 11 |
| --- | --- | --- | --- | --- |
| timesteps, s | 5.2 to 6.6 | 5.3 to 5.8 | 5.0 to 5.3 | 4.9 |

A node now paces at 0.9 of the most that it or a neighbour has taken in, once its port has stood at that peak
with a queue behind it. Waiting for the port's own test reached only some of the nodes, and the broadcast then took 2.4 s
for 2.1. Plans still follow the setting, since a sum's bits must not depend on a measurement.
