# Planning with links that are slow

## The problem

A link was either good or cut, by a threshold. Simulated at full size, one that kept 0.6 to 0.75 of its rate made every
timestep take 6.4 to 7.3 s, where cutting it gave 4.82. With `port`, cutting one at half its rate gave 5.29, where keeping
it gave 4.78. No threshold is right for both, since what a link must carry depends on the plan. The map now has
rates ([judging-links.md](judging-links.md)), and this is about what plans do with them.

## Where a flow is split

| option | verdict |
| --- | --- |
| Only choose between keeping and cutting | On paper only. A node with four links at half its rate needs two of them each way, so it takes twice the bound either way. |
| Each algorithm splits its flows into more flows, as some do for a cut | On paper only. Every algorithm needs its own code, and an open collective cannot change its channels. |
| **The executor deals one channel's packets among several paths** | Built. The lanes see the same stream, so no bit can change, and it serves every algorithm and open collectives. |

The reader must then put packets back in order. That also lets it ask for the one packet that a link lost, and not for
all that followed.

Routing has no rule of its own for slow links. A flow that pays much for one is cut into sixteen parts, which negotiate
at the usual prices. A part follows an earlier one until that way's price has doubled, so a flow needs only a few
searches. Where no way has room, as without routers, a layout that leaves the link out may be better. So the
planner then makes that one too, and keeps the faster.

## Wrong guesses

The load model adds bytes up as if all flowed at once and evenly. That was wrong twice, and only runs showed it.

- **Two flows need not run at once.** Beside a node with four half-rate links, the sums got one path and the totals
  another, and each fitted exactly. But the totals follow the sums, so the allreduce took 3.96 s where 2.19 was
  predicted. Flows with the same ends are now split as one: 2.17 s.
- **A link may have room, and still not be worth using.** With `port` on 8x8, a link at 5% kept a sixteenth of its flow.
  Each of those packets held a full receiving port for twenty packets' time, and a timestep took 7.1 s. A link now
  answers for that stall: 5.0 s. I first charged the port for the sum of its links' stalls. But they overlap, and
  a node with four links at 10% took 4.4 times the healthy time, where under 3 is possible.

My first trials put rates in the map by hand, and looked perfect. They showed neither of these, so I doubt that their
links were really slow. Only runs in which the library found the rates for itself are given here.

## Figures

Seconds for a timestep after the one in which the fault struck, from `benchmarks/slow-links`. The raw results are in
`results/slow-links/`.

| simulated | 8x8 at scale 10: `router` | `port` | 32x32 at full size: `router` | `port` |
| --- | --- | --- | --- | --- |
| healthy; the link cut | 4.74; 4.73 | 4.80; 4.99 | 4.82; 4.82 | 4.81; 5.10 |
| one link at 0.05 | 4.74 | 4.99 | 4.82 | 5.07 |
| at 0.1 | 4.74 | 5.04 | 4.82 | 5.07 |
| at 0.3 | 4.74 | 4.95 | 4.82 | 5.03 |
| at 0.5 | 4.74 | 4.80 | 4.82 | 4.81 |
| at 0.7 | 4.74 | 4.80 | 4.82 | 4.81 |
| at 0.9, which is not mapped | | | 5.10 | 4.81 |
| a node's four links lose a packet in 100 | 4.79 | 4.83 | 4.87 (was 7.5) | 4.85 (was 8.4) |
| its four links at half | 4.77 | 4.83 | 4.93 (was 8.8) | 4.89 |

At full size no run missed a window, not even in the timestep that was struck, which took at most 5.72 s. Every share up to 0.8 is within 0.1% of
the better of keeping and cutting, or beats it. Each run had two timesteps. The sweep, the weeks and the worn grid with routers predate the last two changes to routing and planning.

## The worn grid

`benchmarks/worn-grid` runs `worn.toml` on 1,024 processes, and compares its digests with those of the kill alone.

| | even timesteps, s | CPU seconds a timestep | digests |
| --- | --- | --- | --- |
| `router`, idle ([raw](../../results/slow-links/worn-router.txt)) | 5.06 to 5.70 | 61 | all 52 the same |
| the same with an earlier gauge of losses ([raw](../../results/slow-links/worn-router-idle.txt)) | up to 5.88 | 57 | |
| `port`, idle ([raw](../../results/slow-links/worn-port.txt)) | 5.44 to 5.66 | 82 | all 52 the same |
| `port`, idle, with larger packets as the only change ([raw](../../results/slow-links/worn-port-idle.txt)) | 5.39 to 5.76 | 77 | |
| `port`, with 16% of the host busy ([raw](../../results/slow-links/worn-port-host-16-percent-busy.txt)) | 5.61 to 5.86, but **6.09 and 6.48** after the kill | 67 | |

It does not hold on a busy host. With 52% of it busy and routers, even timesteps took 7.6 to 11.6 s after the kill. At 68 to 79%, three of four runs missed even their first, healthy timestep.

With `port`, a timestep first took 119 s of CPU. A placement of one machine also stood for nodes that nobody had placed, so it got the small packets of real hardware.
Larger packets for every such job took the simulated torus from 1.016 to 1.034 of its bound, and the mesh to 1.09. So a placement now knows whether anybody gave it, and only a launcher's one machine
with over 256 nodes gets them.

## Weeks and years

`benchmarks/worn-week` simulates failures on 16x16, at published rates. Four weeks showed no gain over `7ce3f8c`, and the draw is the reason. Lasting slowness comes once a month, so they hold one case, which
the old threshold happened to judge rightly. Their missed windows follow deaths, since a call that loses a member is made again. So slowness is now also drawn alone, for two years
([raw](../../results/slow-links/weeks.txt)):

| missed windows a day; p99 in s | `7ce3f8c`: `router` | `port` | now: `router` | `port` |
| --- | --- | --- | --- | --- |
| four weeks of all failures | 2.14; 5.05 | 2.04; 5.27 | 2.14; 5.07 | did not finish |
| 104 weeks of slowness alone, with 21 cases | 55.6; 4.85 | 57.8; 4.82 | 0; 4.86 | 0; 4.90 |
| the worst of those weeks | 1,846; 7.26 | 2,342; 8.56 | 0; 4.95 | 0; 5.25 |

With routers, six of the 21 cases used to miss every window until they were repaired. How long a repair takes is our guess, and the old figure is in proportion to it.

## Planning time

Slow links add 1 to 9 ms to a node's planning for the main job on 32x32, on a busy machine. The most is where a second
layout is tried. With one slow link the whole is 4.5 ms with routers, and 14 to 19 ms with `port`, of which 10 are the
healthy grid's. That misses the aim of 10 ms.
