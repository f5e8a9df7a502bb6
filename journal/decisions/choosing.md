# Choosing an algorithm

This is the earlier model. [model-of-load.md](model-of-load.md) has the one that replaced it.

## The problem

The planner scored each algorithm before routing, so it never saw relays. Without routers it took
`scatter-collect` round a dead node, at 2.8 times the snake's time. At full size it took a ring of
1,024 for a mesh's sum, which is fastest on a perfect clock and three times slower when nodes wake late.
Nothing measured how often it was wrong, so `benchmarks/choices` came first: about 7,500 cases of
eight collectives, 8 B to 256 MB, both forwardings, two bandwidths, eight shapes as torus and mesh, and
five kinds of damage, with every algorithm that can be asked for simulated.

## What was tried

The share of cases in which the choice was within 10% of the fastest, all on seed 1. From the third row
on the cases are the 5,672 under 10 MB and below 32x32, which are the hard ones.

| model | within 10% | worst |
| --- | --- | --- |
| Port bytes, depth and hops, before routing | 92.9% | 5.72 |
| Routed, and the busiest relay counted | 96.8% | 2.65 |
| The same, once `tree-packing` and `row-column-halves` existed | 96.8% | 2.00 |
| With the commit's waves, windows, and latency that hides behind sending | 98.8% | 1.61 |
| The same model, once the sweep also asked for algorithms that had not bid | 96.6% | 2.40 |
| `tree-packing` bids at every size, with figures fitted for it | 98.7% | 1.28 |
| Short allgathers compete too, and five estimates are refined | 99.0% | 1.38 |

Seeds 1 and 2 were used for fitting, so the result is from others (commit `53782fb5` has each case, in `results/choices/*.csv`):

| seed | cases | within 10% | worst |
| --- | --- | --- | --- |
| 3, all of it | 7,616 | 99.11% | 1.68, with three cases at about 1.5 or more |
| 4, once the causes of those three were mended, without 32x32 from 10 MB up | 7,668 | 99.15% | 1.31 |

The margin over 99% is thin, and scatter, gather and halo, which have next to no choice, are three eighths
of the cases. Under 10 MB and below 32x32, seed 4 has 98.9%.

Corrections that a search proposed were kept only where they also helped on the half of the cases that
it had not seen: for broadcast and reduce. What still misses are near ties between 3 kB and 300 kB, mostly
with `tree-packing`, whose time on one map can be 15% from its time on another of the same height.

## Late nodes

The fastest on a perfect clock and the safest differ, and the choice must stay within 10% of the first.
So time is predicted for both, and the second may move the score by 9% at most.

- A weighted mean of the two times would have no such limit. At middling sizes a late host is several
  times slower for every algorithm, and would have decided everything.
- 8%, with a quarter of the busy host's excess, let the ring back in on a mesh. So did 9% with a tenth
  of the nodes dead, where the snake is 7% slower on paper. A plan that would lose whole seconds may
  now be passed over for one that is 15% slower.

An emulated port takes two packets in advance. At 1 Gbit/s those last under a millisecond unless they
are large. Milliseconds over the bound at 32x32 and full size, waking up to 1 ms late:

| | as chosen before | 100 kB packets | 128 to 140 kB |
| --- | --- | --- | --- |
| mesh, scatter | 270 (51 kB) | 76 | **38** |
| torus, scatter | 65 (72 kB) | 68 | **25** |
| mesh, broadcast | 424 (60 kB) | **338** | 374 |
| torus, broadcast | **187** (101 kB) | | 214 |
| mesh, allreduce | **207** (64 kB) | 223 | 240 |

A scatter's packets must hold two blocks to be any larger, so 100 kB did nothing for it.

The main job at full size with `--late 1ms`, as ratios to the bound, from one timestep each:

| | at first | now | the aim |
| --- | --- | --- | --- |
| torus | 1.08 | 1.068 | 1.06, **missed** |
| mesh | 2.04 | 1.148 | 1.15 |
| `damaged.toml` | 1.13 | 1.111 | 1.10, **missed** |

No packet size closes the rest. By calculation, about 0.04 of each is the commit's waves and the wait to
borrow links, which wake late at every hop whatever the schedule.

## Planning time

After a fault every node replans at once, so with 32 nodes on a core each millisecond costs the job 32.
Bids are now worked out in steps, and only while they lead (`src/plan/estimates.hpp`). Milliseconds of CPU
for a rank map and the main job's four programs at 32x32, from `time-planning`, on a busy machine:

| map | `router`: before | now | `port`: before | now |
| --- | --- | --- | --- | --- |
| whole | 1.48 | 0.51 | 0.94 | 0.59 |
| one cut | 1.29 | 1.02 | 1.62 | 1.75 |
| one dead node | 1.75 | 0.86 | 2.06 | 2.13 |

Each is the middle of three runs' medians, which differ by up to a half. A process's first plans take about
1 ms more. `port` now lays packed trees, at 1 ms a set. With 1% dead and 10 cuts it takes 5 ms, and with
10% dead 8 ms, where `router` takes 1 to 2.

## Wrong guesses

- I charged every flow for its window. Snakes and packed trees have a window for each share, and the
  charge made the choice no better than before.
- The ring's first `least_cost` was above its real cost, which quietly barred it. A test now compares them.
- The sweep once reported 99.95%. It stopped a rival at the choice's time, but counted a closing barrier
  against it, so near winners were scored as having lost.

## Not measured

The sweep is simulated, with whole communicators and even blocks. On a host that is short of CPU the many
small packets of `tree-packing` cost more than the simulator shows, between about 4 and 64 kB. Relays
among scattered members are not counted for `spanning-tree`.
