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
| healthy; the link cut | 4.74; 4.73 | 4.80; 4.99 | 4.82; 4.82 | 4.80; 5.10 |
| one link at 0.05 | 4.74 | 4.99 | 4.82 | |
| at 0.1 | 4.74 | 5.04 | | 5.07 |
| at 0.3 | 4.74 | 4.95 | | |
| at 0.5 | 4.74 | 4.80 | | |
| at 0.7 | 4.74 | 4.80 | 4.82 | |
| a node's four links lose a packet in 100 | 4.79 | 4.83 | 4.87 (was 7.5) | 4.85 (was 8.4) |
| its four links at half | 4.77 | 4.83 | 4.93 (was 8.8) | 4.88 |

On 8x8 no run missed a window, and every share up to 0.8 is within 1.1% of the better of keeping and cutting. A link at 0.9
is not mapped, and costs 4.7% with routers. The full-size sweep was run only in part, for want of cores.

**`worn.toml` on 1,024 processes kept every even timestep's window in one run**, with routers on an idle host, at up to 5.88 s
([raw](../results/slow-links/worn-router-idle.txt)). That has not been shown with `port`. Other work took 68 to 79% of the host in
the earlier runs, and three of the four missed even their first, healthy timestep. Both runs with routers then finished no timestep for
90 s or so, until they were stopped: starved nodes took good links for cut, and lost their majority again and again. That was
[traced to the gauge of losses](measuring-links.md) and mended. A run after that, with 52% of the host busy, kept its even timesteps' windows until the kill,
and then took 7.6 to 11.6 s. As far as they got, their digests were those
of the kill alone. With
`port` a timestep took 119 s of CPU, twice what it does with routers, since its packets are sized for nodes that have cores
of their own.

`benchmarks/worn-week` simulates weeks of failures on 16x16. Version `7ce3f8c` missed 2.1 windows a day over four weeks, with a
p99 of 5.05 s, and 34 a day in a week with four cases of slowness. The same four weeks now give 2.1 and 5.09 s. They hold
only one case of slowness, which the old threshold happened to judge rightly, so they show no gain. The week with four has not
been run again.

## Planning time

Slow links add 1 to 9 ms to a node's planning for the main job on 32x32, on a busy machine. The most is where a second
layout is tried. With one slow link the whole is 4.5 ms with routers, and 14 to 19 ms with `port`, of which 10 are the
healthy grid's. That misses the aim of 10 ms.
