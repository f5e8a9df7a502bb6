# One model of load

## The problem

The planner of [choosing.md](choosing.md) knew ports and nothing else, so one dead node could send a row's whole ring through
the next machine. Where it had to guess, each algorithm had a correction of its own, and `Cost` had 17 fields. It took the
1,023-deep `ring` for 105 of the 1,024 single deaths.

Now a routed plan puts a load on ports, links and machines' networks, and its time follows from the fullest, its depth and its
packets. [algorithms.md](../../src/plan/README.md#the-cost-model) gives the formulas and works one prediction through. An algorithm
says only what it can count from its layout. Raw figures are in [results/model-of-load](../../results/model-of-load).

## What the first version missed

With the corrections gone and the combs added, 97.5% of simulated choices were within 10% of the best, and the worst was 1.69. On
1,024 real processes, 13 of 36 choices were more than 5% behind, and the worst 21%.

I expected real processes to differ from the simulator by their CPU. They hardly do: the same runs simulated were on average 4%
of the bound quicker, where predictions were off by up to 40%. So the fault was in the depths, and the simulator could mend it.

| what a model may count | misses in about 8,200 cases | at 32x32, over 4% |
| --- | --- | --- |
| One depth for each algorithm, as it was | 266 | 24 of 60 |
| A depth and a queue, all fitted to the times | 193 | 5 of 60 |
| The same, fitted to the choices: 108 free numbers | 99 | 6 of 72 |
| **The same in round numbers, for the few algorithms that queue** | 122 to 142 | 1 |

The cases are those of seeds 5 and 6 that have a choice. The last row allows for crowding and stalls on the large grids.

- **A queue is not depth.** Packed trees wait about three packets a hop in a long broadcast and one in a short one, since a packet
  waits only at a port that is busy. So `queued` counts for the share of the time that an average port is busy.
- **A line of combs waits for whole pieces.** Its sum took 1.54 where 1.15 was predicted.
- **Two trips hide each other.** A snake's sum is a third shallower than its broadcast. Its packets are still sized for the whole
  depth (`hidden_depth`), since larger ones simulate slower.
- **Handling packets was charged four times too high, or more.** Bytes through routers keep their price. At a quarter of it, the
  healthy main job took `forked-chains`, which [does worse when CPU is stolen](shallow-trees.md).

The packets a hop for packed trees, the snake's unpaced reduce, and the head start of overlapped scatter/collect are fitted, and
not derived.

## Where it stands

| | aim | before | now |
| --- | --- | --- | --- |
| Simulated choices within 10% of the best; the worst | 99%; 1.5 | 97.5%; 1.69 | 99.13%; 1.44, on a fresh seed |
| Single deaths that take `ring`, in each of six settings | 0 | 105 | 0 |
| Real processes: choices within 5% of the best; the worst | all | 23 of 36; 1.21 | 113 of 120; 1.14: **missed** |
| `port`, a node on each machine: one cut; healthy | 1.08 | 1.056 to 1.086; 1.016 | 1.051 to 1.078; 1.015 |
| Planning, in ms | 10 | | 3 healthy, and 5 to 20 otherwise: **missed** |

The sweep leaves out 32x32 from 10 MB up, and its margin is thin. A sixth of its misses are scatters that `direct` would win, which
runs only when asked for. The race on real processes ran only the rivals that were predicted at least 2% under the choice's real time,
and never `ring`, which had taken 1.7 to 4.4 there. For 79 of the 120 choices that left no rival to run. It covers all 30 maps at both
scales, in two halves. The first (55 of 58; 1.14) ran on a draft of 118cd8f, whose own hash was not recorded. The second (58 of 62; 1.11)
ran on c24d62f. The quicker of two timesteps counts, so the race hides a slow first one.
The first race had other draws and only 18 runs, so the two columns are not like for like.

The first half's three misses all involve flows through many routers. A sum beside a dead column avoids combs for their routers' bytes, which
at scale 32 cost little. A snake through a map's one link is slower on real processes than in simulation. And after a cut
`forked-chains` is sometimes quicker than it scores.

The second half has that last miss again (1.057), and three sums whose cause was not looked for. `snake` lost to `tree-packing` on the
map of dead ends (1.109) and on a mesh with ten deaths (1.055), both at scale 10. With 102 deaths at scale 32 it was the other way round (1.064).

That race was not run again after the changes of [planning-time.md](planning-time.md), which alter the sums of a whole mesh and of a torus with holes.

**Planning** took 5 to 20 ms at first, and two designs did not bring it under 10: cheaper walks, and no trial with a cut on a torus with
routers. The second gave a sum with one dead node to `tree-packing`, so it is not in. [planning-time.md](planning-time.md) has what worked.

A reduction's bid is now kept from one map to the next while its members stay the same. That does nothing for the first map, or after a death.

## Known faults

- Without routers, a healthy torus with a row on each machine broadcasts along the snake. The model has it 1% ahead of combs, and under
  noise it is 7% behind them. The likely cause is that a comb's trunk runs ahead of its rows, and a track cannot. That was not traced, and
  the model counts a stall alike in both.
- The model does not count the wait for a turn to borrow links.
