# What a node spends on planning

## The problem

Every node plans for itself. With [one model of load](model-of-load.md) that took 5 to 20 ms for the main job on a damaged map, where
`7ce3f8c` took 1 to 2. With 32 processes on a core, each millisecond adds about 0.06 s to the first timestep, and that had become 11% slower.
Seeded schedules with slow links on 16x16 took minutes.

Instructions were counted with callgrind, since the machine was busy. Changes that should alter no plan were held against a hash of the
programs for 12,000 random cases.

## The minutes were a bug

I expected a search round slow links that ran away. But no single plan in two such schedules took over 7 ms. There were 65,595 planners in one
of them, because a rank map gave out the map of its commit trees, in which slow links are cut. So the simulator never found a rank map again, and each of
272 nodes planned for itself. The same mistake opened new communicators on the wrong map, which could hang a job.
With that alone mended, four such schedules took 20 to 46 s of CPU on a busy machine.

## What was done

| | millions of instructions, with one dead node | on a mesh |
| --- | --- | --- |
| As it was | 85 | 117 |
| Flows between neighbours share four ways, and combs are measured by the tooth | 50 | 78 |
| Bids begin from the depth on a whole grid, and their flows' ends may rule them out | 33 | |

- **Most flows need no routing.** Each had paid about 1,000 instructions for a route, a list on its link, and several walks along it.
- **Most rivals need no layout.** A bid began from the grid's radius, and real layouts are two to four times as deep. So three rivals were
  laid out to lose by 2 to 15%. Damage hardly ever makes a layout shallower, so the depth on a whole grid is nearly a bound. In 11,672 random
  contests the winner was never 1% behind a rival that this ruled out, where no trial with a cut decided. It is not a bound on grids under 4 wide, which keep the radius.
- **Some need no routes.** The ends of `forked-chains`' flows already show what routers and networks must carry. Routing it between machines,
  only to see it lose, had taken 4 ms.
- **A search for a node whose links are all dear** went through the whole grid first. Its estimate now includes the last hop.

| not built | why not |
| --- | --- |
| Planning once on each machine, and sharing the result | Nodes share nothing but their links, and a node on each machine would gain nothing. |
| A trial with a cut that keeps the totals' trees | It would save a layout, but score a plan that never runs. |
| Growing only the combs that touch an overloaded port again | It would change plans, and all growing is only a seventh of the work. |

## Where it stands

Median milliseconds for the main job's four plans, with nothing remembered ([raw](../../results/model-of-load/planning.txt)). A repeat differs by up
to a third, and a process's first plans take 1 to 4 ms more.

| | one host, at scale 10 | a row on each machine | `port`, a node on each machine |
| --- | --- | --- | --- |
| healthy | 2.7 → 0.8 | | 10.7 → 6.1 |
| one cut | 4.5 → 1.4 | | |
| one dead node | 9.5 → 3.6 | 10.6 → 4.7 | 6.6 → 5.3 |
| a mesh | 10.6 → 1.1 | 15.9 → 3.9 | |
| a mesh with one dead node | 7.0 → 6.5 | | |
| `damaged.toml` | 6.8 → 6.0 | 8.6 → 5.7 | 7.9 → 8.0 |
| one slow link | 1.4 | 2.0 | **16.8**, at a tenth of its rate |
| all the faults of `worn.toml` | **12.1** | 9.3 | 5.8 |

The limit is 10, and I had aimed at 3. What is left is rivals that really are close. Each set of packed trees takes over 1 ms to lay, and a sum's trial with a
cut lays another. A slow link that routes cannot relieve has the contest held twice. The sum's bid, which is about 6 of the 16.8, is
kept while the members stay, so a link that slows down in a running job costs less than the table says.

## The regressions on one host

Planning explained the first timestep, and two choices of packets explained the rest.

- **With a dead node, the sum sent 16 packets for every 9 of a whole torus.** Its combs counted a ring's length as hidden depth, which the
  bucket algorithm on the same ring does not, and got packets of 32 kB. Each piece of 100 kB then ended in a scrap of 2.5 kB. Pieces are now whole packets.
- **A mesh had lost the bucket algorithm**, since its open rows keep only two rounds ahead of their columns. Between noisy machines that takes
  3.74 s, where combs take 2.5. But inside one machine there is no such noise, and its packets are nearly twice the snake's. So it runs there again.
  The price is the one that `7ce3f8c` paid: a cut in a row of such a mesh is relayed, which puts 1.5 times the bound on a port. The snake had a way round.

Medians of three alternate runs on 1,024 processes, as ratios to the bound ([raw](../../results/main-job/7ce3f8c-against-bcdbfb3.txt)):

| | first timestep: `7ce3f8c`; now | second | CPU seconds a timestep |
| --- | --- | --- | --- |
| healthy | 1.081; 1.071 | 1.065; 1.071 | 43; 44 |
| one dead node | 1.114; 1.121 | 1.103; 1.106 | 48; 49 |
| a mesh | 1.141; 1.152 | 1.133; 1.128 | 61; 48 |

The differences are smaller than those between runs of one version. But with a dead node the first sum is still 0.1 s slower in every pair, which
is about what its 2.4 ms of planning should cost.
