# Keeping damage inside its machine

## The problem

With a row on each machine, a machine takes in about 240 MB/s, and the healthy main job needs half of that.
One dead node made the planner take the snake for the broadcast, and a ring that steps round the hole for the
sum. Both send a row's whole traffic through the next machine and back. Simulated under the noise of
[late-nodes.md](late-nodes.md), every timestep then missed its window. Without routers it was far worse: the
choices were `fences` and `row-column-halves`, which load columns as much as rows, and a timestep took 37 s.

A row in one piece needs each byte from outside once, and a row in two pieces twice. The aim was a layout that
takes no more than that on any map, with or without routers, and keeps every port near the bound.

Figures are seconds for one collective at full size on 32x32, under that noise unless they say "on time".
They are means of two to five draws of the noise, so differences under 0.03 mean nothing. Healthy, the broadcast takes 2.40 and
the sum 2.22. The bound of each is 2.05.

## Which layout

| option | verdict |
| --- | --- |
| Each row one line or ring, with a detour over each gap | On paper only. A ring crosses two gaps with 2n each, so a row with two holes takes in 6n in a sum. A line needs idle links both ways beside it, and a mesh has none. |
| Splice a row's second piece into the next row's ring | On paper only. It needs routers, and the columns that cross that piece have no way to the first one. |
| Make `tree-packing` price machines | On paper only. Its trees grow breadth first in all directions, and only rows make the load between them a thirty-second. |
| **A tree for each column, whose teeth are whole pieces of rows** | Built. Each piece is entered once by each tree, so a machine's intake is the least possible by construction, and all that is left to balance is the ports. |

[damaged-grids.md](damaged-grids.md) had tried combs on whole grids and dropped them, because on one host
they lose to the snake by 3 to 6%. Nothing measured machines then.

The hard case is one node between two holes. It has two neighbours to get the whole vector from, and their ports are
full. I expected that to need routers. But a ring that is opened at a node makes that node a leaf, which has its whole
port to spare. So a comb that leaves a ring for a short piece also opens the ring there. No port then carries more than
34/32 with two holes anywhere in a row, and 36/32 on `damaged.toml`.

| broadcast | seconds |
| --- | --- |
| one dead node | 2.52 |
| the same, if a column waits for its row | 2.55 |
| two dead in a row: 6 apart; 2 apart | 2.53; 2.55 |
| a mesh: lines; lines closed through routers | 2.70; 2.62 |
| two rows cut apart | 2.59 |

The last took 3.14 at first. The packer tried for one share of excess where two were unavoidable, and got there with
trees 552 deep. It now starts from the excess that half a row of ports already has.

I first counted the combs' depth as their height, and they then won on one host too, where they take 2.38 at scale 10 and
the snake 2.29. A trunk forks in every row, so they now pay for forks as the snake and `tree-packing` do.

A whole torus with routers keeps the old layout, whose root deals through routers and loads no port beyond the vector.
Combs take 2.45 there.

## The lanes of a sum

The trees were right at the first try, and the lanes took four.

| lanes | healthy | one dead, as a line | two dead in a row | the same, on time | mesh | `damaged.toml` |
| --- | --- | --- | --- | --- | --- | --- |
| `tree-packing`'s timetable, with 60 kB packets | | 2.54 | 2.60 | | 2.53 | |
| One lane for all teeth, totals four rounds behind the sums | 2.19 | 2.43 | 2.99 | 2.75 | 2.41 | 3.08 |
| One for the sums, and one for the totals | 2.23 | 2.39 | 2.67 | 2.48 | 2.50 | 2.89 |
| **One for each link toward the trunk** | 2.23 | 2.37 | 2.47 | 2.32 | 2.45 | 2.65 |

I blamed the second row on its windows. But windows five times as large changed nothing, and shorter pieces made it
worse. The cause was cycles of waiting. In one lane a node's eastward steps wait behind its westward ones, and so do its
neighbour's, so each round pays the latency of the line. Sums want the middle of a line late, and totals want it early.

The last design is also the smallest. It has no lag to choose and no channel inside a node, and a reduce is its first half.
It first took 3.62 on `damaged.toml`. Windows were counted in packets, one crowded node made all packets small, and a
flow that crossed 30 routers ran out of credit. Each node now shares its whole 16 MB among its own channels.

A reduce takes 1.53 healthy and 1.60 on `damaged.toml`, where the old choices took 9.98 and 2.56. I gave it pieces of
one packet at first, so that its last round would be short. That gained 0.03 on time, and lost 0.87 under noise.

## Lines or rings

A line's ports carry 2/32 more than a ring's, and its middle has nothing to send until the first packets arrive. With routers
a line can be closed, by one flow back over its own idle links.

| sum | line | closed |
| --- | --- | --- |
| torus, one dead | 2.37 | **2.25** |
| mesh | **2.45** | 2.30 |
| mesh, one cut | **3.00** | 5.21 |

A sum may not change its order for a cut, and a mesh of closed lines has no idle link left. So sums close lines only on a
torus. A broadcast is laid again after every cut, and closes them wherever it can.

I first let totals avoid every cut, since they are only copied. Beside a cut row they then opened rings, and took
the idle links that the sums' detours needed: on 16x16 with one hole, 12 of 156 cuts put 1.3 to 1.5 times the bound on a
port. With routers, totals now follow the sums round a row's cuts, and the worst is 1.12.

## Routing

Detours took the fewest hops, and relays had two rules of their own for ports. All three now pay one price
(`src/plan/congestion.hpp`), which grows steeply as a port or a machine's network fills. One cut
then costs the broadcast and the sum nothing measurable, since a ring goes 31 hops back along its own row. On one host no
machine has a price, and the same flow takes the three hops round the cut.

My first price doubled with each twelfth of the plan's time. It spread relays worse than the old rule: the busiest
port carried 1.30 of its bound, where a test allows 1.23. An exponential treats a small overload as nearly linear. A fourth
power of the overload is as steep at every scale.

## Two rows cut apart

A whole torus keeps the bucket algorithm, and a cut may not change that. With a whole boundary cut, each column's sum and its
total both went the long way round, through every machine. The sum took 3.25 to 3.49 in five draws, and the timestep up to 6.99.
Totals are only copied, so they now go both ways from the column's root as far as the cut, and the sum takes 2.63 to 2.76.

## Where it stands

Median seconds a timestep, simulated, and the worst of ten draws made after the design was fixed ([raw](../../results/damaged-machines)).
`7ce3f8c` had two draws.

| map | `7ce3f8c` | aim | now |
| --- | --- | --- | --- |
| healthy | 5.32 | no worse | 5.32 and 5.34 in two builds, with the same plans |
| one dead node | 6.57 | 5.7 | 5.58 |
| one cut | 5.83 | 5.5 | 5.36 |
| two dead, in different rows; in one row | 6.70; 8.25 | 5.9; 6.8 | 5.55; 5.84 |
| `damaged.toml` | 9.82 | 7.0 | 6.24 |
| a mesh | 6.67 | 6.0 | **6.18** |
| two rows cut apart | 9.90 | 7.0 | 6.45 |
| `port` | 37 | 5.9 | 5.55 |
| `port` with one dead node; one cut | | | 5.70; 6.05 |
| a mesh with one dead node | | | 6.33, and 6.66 in earlier draws |
| 10 dead nodes and 4 cuts | | | median 5.95, worst 9.10; 6.60 and 7.68 in earlier draws |

New draws at `bcdbfb3` gave 5.34 healthy, 5.57 with one dead node, 5.35 with a cut, 5.58 and 5.88 with two dead, 6.24 on `damaged.toml`,
6.18 on a mesh, 6.21 with two rows cut apart and 5.55 with `port`. Only 9 of the draws with two dead in one row and 5 of the draws with two rows cut apart had finished in the time. The last three rows were not run again.

**The mesh misses.** Its scatter and gather cross 31 machines in a line, and take 0.3 s more than on a torus. Its sum takes 2.52 as lines.
Closed lines would gain about 0.2, but then one cut would take the sum to 5.2, so I kept the lines.
Two more designs failed. Windows of 64 packets or more left the scatter as it was, and took the gather from 0.37 to 0.43 or more. The bucket
algorithm, with rows four long rounds ahead, took 2.42 for the sum where combs took 2.50 in the same three draws, which is not enough.

With many faults it is the sum that suffers, in 11 of 20 draws. Three of the four that I looked at had a hole and a cut in one row. A sum's
order may not follow a cut, so the row's ring goes through the next machines at both gaps. In the worst, a cut ring closed over its own row,
whose lighter flows gave way to it and were all relayed through the next machines. A toll for each link cannot show what
they add up to, so routes without fights are now tried wherever fights overload a network. That sum then takes 3.5 s, and not 5.68. Of 150 other such
maps, 9 are predicted to gain, by up to 2.7 s, and none to lose. Rows with both a hole and a cut still take 3 to 5 s.

Without routers, a hole in the row next to the root's made some broadcasts' combs 550 deep, and `--dead 45` took 3.37 s. To save one share on one port,
they opened ring after ring so that each went the whole way round. A layout that winds so far now counts as a failed pass. They are 77 deep,
and predicted at 2.31 s where they were at 2.64.

With `port` the broadcast takes the snake, which the model has 1% ahead of combs, and which noise puts 7% behind them.

## On 32 machines

[The machines](../../results/damaged-machines/README.md) were virtual ones of 8 cores, with a row on each. **No set passed `gridcast check`**,
in seven tries among 42 machines: each time a host took over 10% of the CPU of one to four of them, and seldom the same ones.
Every byte was right, with no conflict. Each figure is the median timestep of one run, and each set's runs took turns.

| set | healthy | one dead node | one cut |
| --- | --- | --- | --- |
| a: hosts took up to 46% of three machines | 5.31, 5.72, 5.82 | 6.29, 5.86, 5.90 | 7.07, 5.92, 5.47 |
| b: without those | 5.05, 5.16, 5.08 | 5.25, 5.91, 5.93 | 5.21, 5.56, 5.08 |
| `7ce3f8c` there | | 7.26 | |
| c: with large packets | 5.11, 5.10, 5.08 | **5.27, 5.17, 5.20** | |
| b, with emulation off | 5.41 | 4.73 | 4.71 |
| d: other machines, one of which sent 451 Mbit/s | 5.84, 5.89 | 5.76, 7.54 | 6.91 |

In set b a dead node cost 70 CPU seconds a timestep, which the simulator cannot see, and so stolen CPU hurt far more. One hole opens
rings in many rows, for a comb or two. I had counted any such ring as a line, and lines get packets of 100 kB where rings get 250. With
the ring's packets the excess is 35 s, and the simulated sum gains 0.04 as well. Set c was also calmer than b, so its times do not prove the gain.

The 7.07 and the 6.91 are cuts in a row, the first on a machine that had lost up to 28% of its CPU. A ring that closes over its own row
has each of that machine's emulated routers copy the whole traffic once more. That is the likely cause, but I did not trace it.

A machine that came back took one map, and 5.34 and 5.72 s for that timestep. Losing its power had cost 6.46 and 10.0.

## On 256 machines without routers

One core and 100 Mbit/s each, 16x16 at scale 10. They failed `check` too, for stolen CPU. The aim was a median under 6 s after a cut or a loss.

| | healthy | one cut | one dead |
| --- | --- | --- | --- |
| `7ce3f8c` | 5.81 | | |
| `row-column-halves` for the sum, as it had | | 6.60 | |
| combs | 5.87 | 6.61 | 6.30 |
| `tree-packing`, in packets of 10 kB | 6.36 | 6.38, 6.46 | 6.44 |
| with windows 4 times as wide; and a timetable twice as slack | | 6.52; 6.30 | |
| with the measured `latency` | | 6.31 | |
| with packets of 20 kB; and wider windows | | 5.93; 5.85 | |
| with packets of 30 kB | | 6.22 | |
| **with packets of 18 kB, and real faults** | **5.84** | **5.88** | **5.89** |

I expected the windows to be the cause, as they had been for `fences`. It was the CPU: a packet costs these machines about 40 us, where
the model assumed 5, and the slowest of 256 sets the pace. So a packet's toll now grows with the number of machines. It stops growing at 256. Carried on to 1,024, which
nobody has measured, it would take the simulated healthy job from 1.016 of its bound to 1.032, and one cut from 1.056 to 1.077.
When the model later counted queues at busy ports, the broadcast's packets fell back to 11 kB. So a long collective there also
keeps packets of 28 tolls, which is the 18 kB that was measured, if that costs under 4% in depth.

The margin is thin: 4 of the 24 timesteps without a new fault missed the window. The one in which the machine was destroyed took 12.9 s.
