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
It goes lower by what [their count](#losses-on-a-starved-host) says, once they have cost as much as a map. Four links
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

In one run on a busy host, the map that named a slow port at 20% also named one of its links at 15%. A map now leaves a link its full share
if it carries at least half as much as a slow port at either end (`own_share`). That was not enough: with 16 such jobs at once, about a quarter still failed, by blaming a link first. In all five findings that
I logged, the train had been hardly faster than the link, or slower, so the ports' rise was the job's own doing. Such a finding must now be made twice, if a port is far under its rate. Without that last condition, truly slow links were found up to a second later.

**It is still wrong in 3 of 32 such jobs**, so `SlowHost.WithOneNode...` can fail on a busy machine. Two of those named a healthy neighbour's port too, and one a link. Excusing a port
whose neighbour's is known to be slow left it at 3 of 32, since the neighbour is sometimes named first, so I took that out again. Why a neighbour fails the test of its intake is not traced.

## A slow machine

Where a row shares one network card, no link's rate means anything, so nothing was measured, and only `bench` could name the
machine. Its first node now puts the card to the port's test, by the kernel's count of its bytes. No route can avoid that card, so
there is no map. `tools/slow-host` holds one of four namespaces to 1.5 MB/s under a user's program:

| design | |
| --- | --- |
| Give each link between machines a share | Congestion made 14 and 46 maps that way ([before](judging-links.md#between-machines)). Not built again. |
| The watcher sends echoes to the next machines, and pads to all of them while those are late | Missed a card that only sends slowly, since the data left by another node's link. The innocent neighbours' padding queued at the slow card: timesteps went from 9 s to 13 to 16, and links were cut. |
| Any node with a backlog tells both watchers, and each pads only to a third machine | Named it after 4 s, slow either way or both, emulated or not. But on a host so starved that the job ran six times slower, innocent machines named themselves. |
| **That, only if the card's rate was steady before and under the padding** | A full card is steady, and a starved one is not. Passes at a load of 180 on 32 cores. It was not tried on real machines. |

A slow timestep there takes 10 s, and the machine is named 4 s into the first. A slow port is named after 6 s. Each has one warning and one
line of `status`, and no link gets a share ([raw](../../results/slow-links/named.txt)). `tests/launch/slow_hosts_test.cpp` keeps that.

## A wrong `bandwidth`

Ten times too low cost nothing on the 8x8 kernel grid. Ten times too high cost 0.4 to 0.6 s, all in the sum. I
suspected the packets, which that makes 1.8 times as large, but it was the pacing:

| the port paced at, MB/s | the setting, 125 | 14 | 12.5, the truth | 11 |
| --- | --- | --- | --- | --- |
| timesteps, s | 5.2 to 6.6 | 5.3 to 5.8 | 5.0 to 5.3 | 4.9 |

A node now paces at 0.9 of the most that it or a neighbour has taken in, once its port has stood at that peak
with a queue behind it. Waiting for the port's own test reached only some of the nodes, and the broadcast then took 2.4 s
for 2.1. Plans still follow the setting, since a sum's bits must not depend on a measurement.

A fault still cost more with a wrong setting: a cut 8.15 s for 5.37 with one too low, and a slow link 6.8 to 7.6 s for 5.87 with one too
high. I had guessed that short windows starved the detour. In fact a cut link's bytes are never acknowledged, so its node fell back on the
clock, at the setting. The pace now follows the measured peak upward too, and so do the silence test and the warnings' figures.

Too high a setting had two causes. The map waits behind the slow link's whole window, which that setting makes longer. So a link is then given
only 30 ms of the measured rate. And the train round the link often only held up other data, so that the ports moved no more, and the link was
excused. **That also happened with the right setting**, at a cost of 5 s, which single runs had hidden. A link is now also slow if it keeps its rate
beside a train twice as fast. Simulated on 8x8, with a link at a tenth, for two links at eight moments:

| seconds of the timestep: mean; worst | right | ten times too high | too low |
| --- | --- | --- | --- |
| pace alone | 6.48; 10.6 | 6.44; 7.69 | |
| with a limit of 40 ms on a link, and the measured peak as the full rate | | 6.17; 10.3 | |
| with the train's rule, and no limit | 5.66; 5.93 | 6.23; 7.69 | |
| **with that rule, and a limit of 30 ms** | 5.65; 5.93 | 5.75; 6.06 | 5.67; 5.91 |
| the same for a cut | 5.52; 5.72 | 5.58; 5.82 | 5.52; 5.69 |

## No `bandwidth` at all

On 8x8 kernel links of 100 Mbit/s, a sum took either 2.2 s or 3 to 6.5, and the first broadcast 4. I suspected the packets, which TCP's delivery rate makes twice or four times as large as they should be.
Each node then noted its intake, its backlog and its padding at every heartbeat. **Every slow call had a port's test in it**, and the packets were the same in fast calls.

A port was tested if it had 50 ms of backlog at under 0.6 of the guessed 1 Gbit/s. A healthy port in a sum holds about that much, so each node was tested sooner or later: three of 64 in five timesteps.
Each of them sent 10 to 30 MB of padding, and in a ring all wait for that. On a slower host more nodes reach that backlog, which would explain why the idle machine did worse than the busy one.

A guess is no evidence. So without a `bandwidth`, a port is now tested only if it carries under half of the most that it or a neighbour has carried. The test itself is as it was.

| `benchmarks/against-open-mpi 8x8 4 gridcast`, three runs each, on eight cores | before | after |
| --- | --- | --- |
| The first broadcast, s | 4.16, 4.15, 3.87 | 2.71, 2.71, 2.69 |
| The twelve sums | 2.13 to 4.27, three of them over 2.9 | 2.15 to 2.39 |
| The twelve timesteps | 4.97 to 9.07, five of them over 5.7 | **4.98 to 5.54** |

Those two builds did not take turns. On an idle machine of 32 cores they did, in three runs of three timesteps:

| timesteps, s | first run | second | third |
| --- | --- | --- | --- |
| Before | 6.57, 4.92, 6.44 | 6.32, 4.91, 6.49 | 6.42, 4.96, 5.00 |
| After | 5.44, 4.96, 5.06 | 5.43, 4.97, 5.02 | 5.44, 4.93, 5.04 |

The aim is 5.7 s, which is 0.13 of [Open MPI's 43.6](../measurements/mpi-and-threads-on-an-idle-machine.md), which was not run again.
Plain MPI under `--mpi` ran only on eight cores, of a machine with a load of 120. Its timesteps took 6.28, 5.66, 5.43; 5.97, 5.38, 5.35; and 5.83, 5.89, 5.37 s. So their median just meets the aim, and four of nine miss it. No sum took over 2.6 s.

**What it costs.** A port that is slow from the start holds everybody to its rate, so there might be no faster peak to hold it against. But its neighbours take in their first windows faster.
I simulated 4x4 at five rates from 2 to 250 MB/s, with sums, broadcasts or both. That is 15 healthy jobs, and 45 with one port at 0.4, 0.1 or 0.02.

| | healthy jobs together, s | slow ports named | median time until then, s | at over twice their share |
| --- | --- | --- | --- | --- |
| Before | 71 | 30 | 10.8 | 0 |
| The test too goes by the peak (`96819cdf`) | 43 | 28 | 10.7 | **11** |
| **Only the suspicion does** | 43 | 30 | **16.8** | 0 |

I first kept the second line, after trying only rates up to 50 MB/s. At 1 Gbit/s the first windows are too short to make a peak, so the neighbours' padding must go on to find one.
The 45 slow jobs took no longer for the later naming: 3,110 s together, against 3,232.

**Not kept: the same for links' trains.** They are what the first broadcast still loses: without them it took 2.10 to 2.16 s, against 2.68 to 2.70 in turn. But simulated at 1 Gbit/s, a link at a tenth from the start
was then never found in three jobs of four, which took up to five times as long.

Not built: one node's test could stand for all, by word of mouth. The first broadcast would still pay for it, and a slow port's own test would excuse its neighbours from theirs.

## Results

On 1,024 processes at scale 10, once each, timed alternately on an idle machine. Seconds of the timestep that was struck:

| | healthy | a cut; a one-way cut | 1% damaged | a link at a tenth | a 2 s pause | a kill | a cut after it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| verdicts | 5.1 | 5.68; 5.52 | 5.18 | 5.86 | 7.01 | 6.71 | 6.33 |
| rates | 5.1 | 5.70; 5.55 | 5.29 | 5.50 | 7.00 | 6.62 | 6.40 |

On the 8x8 kernel grid at 100 Mbit/s and an idle machine, struck in the broadcast and in the sum ([raw](../../results/slow-links/wrong-bandwidth.txt)):

| `bandwidth` | first timestep; second | a cut | a link at a tenth | the timestep after |
| --- | --- | --- | --- | --- |
| right | 4.83 to 4.89; 4.85 | 5.52; 5.45 | 5.96; 5.37 | 5.04 to 5.13 |
| ten times too high | 5.41 to 5.68; 4.86 | **5.82; 5.72** | 5.92; 5.44 | 5.03 to 5.10 |
| ten times too low | 4.84 to 4.92; 4.86 | 5.54; 5.42 | 6.05; 5.33 | 5.12 to 5.17 |

A cut still costs 5% more with too high a setting, where the simulator has 1%. That was not traced. And the setting still chooses a sum's
algorithm, as it must. On 4x4, too high a one made a sum with a cut take 5.9 s for 5.0.

Before the counting of losses and the train's second rule, 300 healthy timesteps on 8x8 made no map, beside compilers and other jobs at a load of 50 to 600. Nor did
`benchmarks/link-faults kernel-innocent`, except for one map each for its two slow ports. Nor did 100 timesteps on 64 real machines, whose hosts took up to
27% of their CPU ([raw](../../results/real-links/README.md)), nor 30 at full size on 32 poor ones.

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

## Losses on a starved host

There, shares ran away. `worn.toml --scale 40` on 8 cores has 128 processes on each. There the lossy node's links sank to 1% in
five runs of five, with 19 to 26 maps, timesteps of up to 51 s, and nodes that lost their majority for a while ([raw](../../results/slow-links/worn-on-8-cores.txt)).
`7ce3f8c` took up to 14 s, in 6 maps. I first blamed planning, and kept a sum's bid from map to map, which did not help. The cause was the gauge: a share only goes down, so the unluckiest few
losses set it, and a link that is avoided gives ever smaller samples. It now goes no lower than its last twenty losses say, pooled by bytes. Three runs then had 13 to 16 maps,
took up to 20 s, and never lost the majority. The shares still ended too low, at 3 to 60%.

That gauge timed the link: a loss cost all unacknowledged bytes, and the time until a new connection. A starved host stretches both. So now packets are only
counted, and the share is the chance that eight get through in a row. Eight is fitted to what the old gauge found on a perfect clock, for 1 to 20% of packets damaged. A first version
forgot to ask whether the losses cost anything, and a test of a nearly idle link that flaps caught its extra maps.

**That helps, but is not enough.** With 16x16 on two cores, beside a load of 500, four links that damage one packet in 100 ended at 60 to 70% in 9 maps, where the timed gauge gave
40 to 50% in 11, and the truth is about 90. One run each. The likely cause is that pings and hellos are damaged too, and count as losses but not as
deliveries, and on such a host they outnumber the data. That was not tested.

With this gauge and the train's second rule, 197 healthy timesteps made no map and no warning: twelve jobs of 8x8 at scale 40, half with `port`, beside compilers at that same load. Nor did
two jobs on a 6x6 kernel grid, which it slowed up to sevenfold. The 300 timesteps and the real machines were not repeated.

## What it is not

**It is not smaller: about 2,100 lines, where verdicts took 1,455.** Rates, losses, ports, pacing and machines are all new. Ports and machines share one test, and
the gauge of losses lost its clock, but a slow machine added 200 lines. I then switched parts off one at a time, to see what could go
([raw](../../results/slow-links/deletions.txt)). Tests fail without any of the four detectors, either exemption for shared networks, the limit on greetings or the timer
for late hellos. None fails without the backlog test's rest between trains, or its patience with a link that runs dry. Both stay, since they bound the cost of tests and cover
bursts on real links, but nothing shows that they must.

A real link at 0.5 or 0.7 goes unmeasured if its backlog is under a tick deep, as with too low a setting. A slow path between two sound machines is named only by `bench` and `check`.
