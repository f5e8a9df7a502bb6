# Measuring what a link carries

## The problem

A link was either trusted or left out, by [thresholds](judging-links.md) that were wrong both ways. Plans
can now use a rate, so the map needs one for each link: losses included, in coarse steps,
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

## Results

On 1,024 processes at scale 10, once each, timed alternately on an idle machine. Seconds of the timestep that was struck:

| | healthy | a cut; a one-way cut | 1% damaged | a link at a tenth | a 2 s pause | a kill | a cut after it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| verdicts | 5.1 | 5.68; 5.52 | 5.18 | 5.86 | 7.01 | 6.71 | 6.33 |
| rates | 5.1 | 5.70; 5.55 | 5.29 | 5.50 | 7.00 | 6.62 | 6.40 |

On the 8x8 kernel grid at 100 Mbit/s, once each. The first three rows are from a busy machine:

| `bandwidth` | first timestep; second | a cut; then | a link at a tenth; then |
| --- | --- | --- | --- |
| right | 4.83; 4.83 | 5.37; 5.05 | 5.87; 4.96 |
| ten times too high | 5.56; 4.86 | 5.58; 5.06 | **6.82**; 5.03 |
| ten times too low | 4.91; 4.89 | **8.15; 5.2 to 5.4** | 5.58; **5.4** |
| too high, idle machine | 5.52; 4.86 | 5.48; 5.01 | **7.60**; 4.97 |
| the same with verdicts | 6.28; 5.35 | 5.81; 5.4 | 12.10; 5.12 |

So a healthy job no longer needs the setting, but **a fault still costs more with a wrong one**. In the run of 6.82 the
slow link was taken for silent and cut. The causes were not traced. Too high a setting makes windows longer, and a survey
waits behind a slow link's whole window. Too low a one makes them shorter, which may starve a detour.

300 healthy timesteps on 8x8 made no map, beside compilers and other jobs at a load of 50 to 600. Nor did
`benchmarks/link-faults kernel-innocent`, except for one map each for its two slow ports. Nor did 100 timesteps on 64 real machines, whose hosts took up to
27% of their CPU ([raw](../results/real-links/README.md)), nor 30 at full size on 32 poor ones.

1,800 random faults on processes and 28,000 schedules brought no complaint. Seven schedules of 16x16 ran past the
campaign's limit of 120 s a batch, at that load. Each passes alone, in 8 s to about 3 minutes. The slowest made 13 maps, and was
planning whenever I looked.

About 100,000 more schedules found one fault, twice. On a real link at a fiftieth of its rate, acknowledgements waited over 3 s behind
the neighbour's data, so the link was given up, and a node with no other way was evicted. The rule was old, but the simulator had had no
queue to show it. An acknowledgement is now not overdue while the neighbour's data comes and its hellos do not. My first fix asked
only for the data, and a test showed that it put off dropping a link that stalls one way.

After the first fix, 256,000 schedules broke no promise. But 22 large ones ran past the campaign's limit of 120 s a batch, where none did at `7ce3f8c`.
Alone, each passes in 1 to 4 minutes. The one that I profiled spent three quarters of that planning, mostly routes round slow links.
That was [a bug](planning-time.md#the-minutes-were-a-bug), which made every simulated node plan for itself.

**On a starved host, shares ran away.** `worn.toml --scale 40` on 8 cores has 128 processes on each. There the lossy node's links sank to 1% in
five runs of five, with 19 to 26 maps, timesteps of up to 51 s, and nodes that lost their majority for a while ([raw](../results/slow-links/worn-on-8-cores.txt)).
`7ce3f8c` took up to 14 s, in 6 maps. I first blamed planning, and kept a sum's bid from map to map, which did not help. The cause was the gauge: a share only goes down, so the unluckiest few
losses set it, and a link that is avoided gives ever smaller samples. It now goes no lower than its last twenty losses say, pooled by bytes. Three runs then had 13 to 16 maps,
took up to 20 s, and never lost the majority. The shares still end too low, at 3 to 60%. And a node sends no hello while it plans, which
on such a host takes seconds.

## What it is not

It is not smaller: 1,751 lines, where verdicts took 1,455. Rates, the cost of losses, ports and pacing are all
new. A real link at 0.5 or 0.7 goes unmeasured if its backlog is under a tick deep, as with too low a setting.
