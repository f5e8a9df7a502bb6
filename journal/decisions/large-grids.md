# Plans for large and damaged grids

Figures are ratios to the bound, simulated at full size, from one run each. "Noise" is that of `benchmarks/damaged-machines`.

## Sums

With 1% of 64x64 dead, the sum took 1.27 along combs, and a forced `snake` 1.09. **Wrong guess: the cost model passes over the snake by mistake.** It does so
on purpose. Sums are ordered for a row on each machine, where the snake's rings go through the next machine at every hole, and take two to three times as long.
So the combs had to be mended.

**Second wrong guess: their pieces are too long.** On the dead nodes of `damaged.toml`, whose fullest port allows 1.06:

| a piece | the sum |
| --- | --- |
| 4 packets of 100 kB, as it was | 1.17 |
| 2; 1 | 1.19; 1.33 |
| 4 of 40 kB; 16 of 25 kB | 1.20; 1.15 |
| Windows up to four times as wide | 0.01 less at most |

A lane took its combs in a fixed order, as the bucket algorithm does. The likely cause is that a comb which damage has bent then holds up the rest in every round.
Now each comb has its own lanes and channels, as the snake's shares have, and leaves keep a pace. [combs.md](combs.md) had tried four kinds of shared lanes, and never this.

| 32x32 | shared lanes | own lanes |
| --- | --- | --- |
| 10 dead: on time; 1 ms late; noise; `port` | 1.17; 1.21; 1.29; 1.18 | 1.09; 1.11; 1.19; 1.09 |
| The same with no pace, as on real links: on time; noise | | 1.14; 1.20 |
| Two dead in a row: on time; noise | 1.15; 1.23 | 1.06; 1.14 |
| One dead: on time; noise | 1.03; 1.13 | 1.03; 1.10 |
| A mesh: on time; noise | 1.07; 1.19 | 1.08; 1.13 |
| A reduce with 10 dead | 1.26 | 1.18 |

With one dead node, a pace of 52, 60, 90 and 100% of a round gave 1.031, 1.031, 1.041 and 1.058. It is 60. The trees and the order within them are as they were.
**The price is packets**: windows for each comb allow about 120 kB, where one hole had 250. Real processes were not timed.

## Packets

The toll grew with the grid as if one host held it all, so packets were 143 kB on 64x64 and 202 kB on 128x128. It now stops at 1,024 nodes, unless a machine is known to hold more.

- That alone made the healthy 64x64 broadcast worse, from 1.067 to 1.081, since its columns were no longer forked. With the fork's threshold moved, it takes 1.047.
- Packets still grew to 100 kB for the sake of late nodes. They now stop where all the filling takes 5%. With one dead node on 64x64 the snake's broadcast took 1.108
  before, 1.086 at 6%, and 1.079 at 5%. On small grids that rule took a late gather from 1.39 to 1.51, so it holds only over 2,048 nodes.
- Smaller packets cost the simulator time: a quarter more packets on a healthy 64x64, and over twice as many on 128x128.

| `benchmarks/large-grids` | before | now | aim |
| --- | --- | --- | --- |
| 64x64: healthy; one dead; 1% dead | 1.035; 1.067; 1.171 | 1.024; 1.055; 1.083 | 1.03; 1.06; 1.11 |
| 64x64, 1 ms late | 1.100 | 1.100 | |
| 128x128: healthy; 1% dead | 1.101; not run | 1.018; 1.135 | 1.07; 1.20 |
| `damaged.toml`, 1 ms late | 1.149 | **1.109** | 1.10 |

The 128x128 with 1% dead was run at 6% and a pace of 75.

**`damaged.toml` misses.** Its broadcast and its sum each take about 1.115 when late, and 1.08 and 1.09 on time, where their fullest ports allow 1.03 and 1.06.
No packet does better: the broadcast takes 1.28, 1.15, 1.115, 1.118 and 1.134 with 45, 70, 100, 130 and 170 kB. Its gather takes 1.4, which is the late wake-ups of its waves.

## Planning

Milliseconds of CPU for the main job's four plans on 128x128 with 1% dead, by `time-planning`, on a busy machine. The old and the new took turns: 298 and 197, against 105 and 84.

| change | gain |
| --- | --- |
| With routers and holes, `tree-packing` bids one share more at first, and so is not laid out | The broadcast's 45 ms became 6 |
| Combs need no distances for their lanes | 151 ms for the sum became 123 |
| Routes are kept by the flows' proportions | The same steps with other lengths: 89 ms became 20 |
| A link's claims are kept with the link, a comb's search skips to the next link across, a snake's load on networks is found once, and flows between neighbours are hashed by their ends | Together, about 20 ms, and other lengths now take 13 to 17 |

A bid that is twice as good as every rival is not routed. That did not help this map, where `spanning-tree` is close, since rows in four or five pieces fill their machines' networks.

## The sweep

`benchmarks/choices --share 0.15 --placements "" "" rows`, before the last change to small grids' packets: 93.6% of 1,151 choices were within 10% of the fastest, and the worst was 2.3 times as slow.
**That is short of its 99%, and was before**: of 263 reductions, `82ee616` missed 41, and this version 39. Nearly all misses are reductions with no placement, which are
ordered for a row on each machine but simulated without networks. Against `82ee616`, 42 of those reductions are over 3% faster, and 14 slower, by up to 19%.

No schedule was dropped. Each is the fastest somewhere, but for `tree` and `naive`, which are there to be asked for, and `row-column-halves`, which is for cuts that the sweep's reductions do not have.

## A second try at `damaged.toml`, 1 ms late

It needs 43 ms less. Each figure is for that call alone.

| the broadcast | | the sum | |
| --- | --- | --- | --- |
| As it is | 1.118 | As it is | 1.119 |
| Tracks before rings; the deepest subtree first | 1.162; 1.372 | Totals level with sums; sums level with trunks | 1.126; 1.118 |
| A paced root, with and without such priorities | 1.115 to 1.120 | A pace of 52, 70 and 85% | 1.118, 1.120, 1.127 |
| The lane that is most rounds behind first | 1.118 | The same | 1.128 |
| `tree-packing`; combs | 1.146; 1.203 | Packets a quarter smaller | 1.114 |

**None was kept, and the row is still missed.** No order of service helps, because little of the time is spent in queues. The fullest ports take 1.041. By calculation, the
commits' nine waves of 32 late hops add 0.030, and the broadcast's 65 late stages 0.018. That leaves 0.011 for the sum's depth and all queueing.
What could win it is a commit with fewer waves, or combs whose fullest port has 33/32 of the bytes and not 34/32, which would change the bits.

**On real processes** at scale 10, on an idle 32-core machine, its three timesteps took 5.94, 5.51 and 5.45 s in one run, where `24e4f93` took 5.32. **Wrong guess: the sum's order
is what is left.** With the snake forced for the sum they took 5.55 to 5.86 s, and the sum 1.23 of its bound against the combs' 1.18. The broadcast is as far over, at 1.17 to 1.19.
Both take 1.08 to 1.09 simulated, so the rest is late nodes. What changed since `24e4f93` was not found.

## The sweep again

The same 1,151 cases: 93.7% are within 10%. Of those, 293 are reductions that are ordered for a row on each machine and simulated on one, which is the price of the same bits
on any number of machines. **The other 858 reach 97.4%, still short of 99%.**

One cause was not the model. Without routers, `ring` kept three or four packets of a block in flight on a leg of many relays. With 32, its allgathers and reduce-scatters
take 0.23 to 1.00 of their time, in 65 cases, with the same bits. Close calls between sums remain: of 35 allreduces on whole tori without routers, five miss, by up to 1.26.
To mend those would change bits, and was not tried.

Again no schedule was dropped. Only `tree` and `naive`, which users asked for, are never the fastest. `row-column-halves` wins none of the 1,151, but 5 of those 35.
