# Shallow trees for a broadcast or a reduce

Figures are ratios to the bound for 128 MB at scale 10, on the virtual clock unless they say otherwise. "Late"
makes every wake-up up to 1 ms late.

## The problem

That vector is only 400 packets, so every 4 stages of a pipeline cost 1%, and as much again in late wake-ups. On
a 32x32 torus `quartered-fences` reduced at 1.175, with no room left under an aim of 1.18. On odd meshes
the snake is 80 stages deep or more, and took 1.18 to 1.29, or up to 1.52 late.

## The designs

Every port is full, so a node that branches in one tree must be a leaf of another.

| design | verdict |
| --- | --- |
| Combs, a tree for each column | Built earlier ([damaged-grids.md](damaged-grids.md)): 1.25 on the torus. |
| Two binary trees over 4x4 tiles | On paper. About as shallow, but routers would pass on half as much again as the ports send. |
| Two combs, whose teeth run opposite ways along each row | On paper. It takes every link of the rows, so no cut has a detour. |
| Fences in more tiles, with alternating directions | On paper. Both trees meet at every port, which is what made a stage of `quartered-fences` cost 2.4 packet times. |
| **Short chains that both trees share, and forks only where they branch** | Built: `forked-chains`. A stage of a chain costs one packet time, and uses one link in four. |

| | before | now | late: before | now |
| --- | --- | --- | --- | --- |
| 32x32 torus, reduce | 1.175 | 1.099 | 1.27 | 1.186 |
| the same, waking up to 3 ms late | | | 1.96 | 1.39 |
| 31x33, 33x31 and 15x67 meshes, broadcast, worst of 27 roots | 1.223 | 1.092 | 1.44 | 1.218 |
| the same, reduce | 1.290 | 1.105 | 1.52 | 1.261 |

The other collectives on those meshes take at most 1.136, and 1.231 late ([raw](../../results/shapes/odd-meshes-simulated.txt)).

Of 600 cases from `benchmarks/choices`, `quartered-fences` was then neither chosen nor fastest in any, so it is gone.
On 1,700 other broadcasts and reduces the choice is within 10% of the fastest in 98.35%, and 1.27 at worst. It was
98.46% and 1.22, on another seed, before there was this faster rival.

## What it took

- **Pace.** The reduce first took 1.179, where the broadcast took 1.087. A fork's leaf filled its port ahead of the sums.
  Windows of 2 packets gave 1.119, a lead of 18 rounds 1.091, and pacing the leaf 1.098. The lead collapses if
  it is too short for the host (1.49 late, with 10 rounds), and the pace cannot, so the pace stayed.
- **Wide windows on long flows.** The first real reduces took 1.9. The root's flow crossed up to 32 routers with a window
  of 8 packets. Waking up to 3 ms late showed it in simulation too: 2.44, and 1.41 with 32 packets. 1 ms had not.
- **Links for every root.** With spines across a 15x67 mesh, every root's reduce had a flow with no idle links. With
  spines along it, 4 of 1,005 had, all on an edge. A deputy for the root made that none, on all three odd meshes.
- Combs 6 wide and 8 or 16 high were within 0.01 of 8 by 16.

## On real processes

On idle machines of 32 EPYC cores, second calls, one or two runs each ([raw](../../results/shapes/real-processes.txt)):

| | aim | measured | CPU seconds for a job of three calls |
| --- | --- | --- | --- |
| 32x32 torus, broadcast (overlapped scatter/collect) | 1.18 | 1.134, and 1.128 in place | 61 |
| the same, reduce | 1.18 | **1.31, 1.37**, and **1.40, 1.46** in place | 85 to 90 |
| 15x67 mesh, broadcast from a corner | 1.25 | 1.185 | 69 |
| the same, reduce | 1.25 | **1.75** | 98 |
| the same, allreduce | 1.25 | 1.166, and 1.248 in place | 137 |
| 33x31 mesh, reduce from a corner | 1.25 | **1.37** | 90 |
| the same, reduce-scatter; allgather (`row-column`) | 1.25 | **1.28; 1.39** | 101; 107 |

**The reduce misses its aims there**, as it did with `quartered-fences`. The likely cause is CPU, but that is not proved. What
misses costs about 28 CPU seconds or more for each second of its bound, set-up included, on 32 cores, and what does not miss costs
23 or less. Smaller packets, which simulate faster, took the reduce to 1.47. Larger ones saved an eighth of the CPU and no time.
On 16x16, where cores are to spare, the reduce took 1.12 to 1.15, like the broadcast.

A router's hop costs about 0.6 of a port's, and the trunks run along a few rows, each of which is pinned to one core. The
busiest has 60 hops to serve, where a plain row has 32. Three layouts that bring that to 47 to 50 took 1.26 to 1.64, which is
no clear gain, so none is in. Neither the snake's reduce nor `quartered-fences` was run beside the final design on those machines,
so at this size its gain is shown only in simulation. On a 15x17 mesh of real processes, timed alternately on a busy
machine, it reduced at 1.070 and 1.075, and the snake at 1.198 and 1.171.

On an idle Zen 5 machine, which needs two thirds of that CPU, the torus's reduce took **1.19 to 1.21**. The three odd meshes were
within 1.25 in 74 of 78 calls: on 15x67, three reduces took **1.25 to 1.27** and an allgather **1.30** ([raw](../../results/shapes/idle-machine.txt)).
Those reduces match the simulator's with late wake-ups, so there the depth is what is left, and not the CPU.

## What it costs

- Routers pass on 23 to 32% more bytes than the ports send. Packets are 31 kB, where the snake's were 16 to 19.
- Planning takes 0.4 to 0.8 ms, most of it routing.
- A reduce keeps its trees whatever is cut. None of a torus's 2,048 links lacks a detour. On a 32x32 mesh 56 of 1,984
  do, and on 15x67 111 of 1,928: such a cut takes the reduce to 1.6, where the snake stayed at 1.2.
- It sends 12 n from row to row. At full size, with rows that take in 300 MB/s, a mesh's broadcast took 12.5 s against
  the snake's 2.3. So grids too fast for one host keep the snake.
- On a torus its broadcast is no better than overlapped scatter/collect, late (1.165 against 1.164) or with 3% of the CPU
  stolen (1.30 against 1.24). A late router delays a packet too, and its longest way has more hops.
