# The first timestep, and the tail

## The problem

At scale 10 on 1,024 processes the first timestep took 1.11 to 1.17 of the bound, and the p99 of 300 was
1.10. The aims are 1.10 and 1.08. To see where the time goes, each node noted the clock, its CPU time and
its page faults at every event of a collective. [The raw figures](../../results/first-timestep) are kept.

## The first timestep

I expected planning, since the last look at this blamed it. All four plans take 0.3 ms when warm, and
0.9 in a new process. Page faults cost more: 7 us each on these virtual machines, with 32 nodes on a core.

| page faults a node | broadcast | scatter | gather | sum | the snake's first sum |
| --- | --- | --- | --- | --- | --- |
| as it was | 126 | 18 | 5 | 326 | 690 |
| 4 MB of heap touched in `join()` | 11 | 6 | 1 | 75 | 86 |
| and 768 kB of each link's memory, not 128 | 2 | 1 | 0 | 0 | 114 |

Links got 384 kB, since 75 faults are only 150 kB at two ends. A node now starts 5 MB larger, of which
it would have used about 2. Sums have since begun to keep their partial results in the links' memory, and
the first one faults in 180 pages again, which the times do not show.
The heap's share grows with the grid, so small jobs start as quickly as before.

| not built | why not |
| --- | --- |
| `mallopt`, to keep freed memory | It would change the program's own allocator. Keeping one block at the top of the heap does the same. |
| Touching the library's code, and binding it at once | Two faults are left in the first broadcast. There is nothing to gain. |
| Laying out plans for the map beforehand | The layouts that cost anything depend on the root, or on the size. |

Only the heap of the thread that calls `join()` is touched. A program that uses only requests has its
packets made by the progress thread, and gains less.

## Where the rest goes

Seconds, with the real figures from an otherwise idle machine of 32 EPYC cores:

| | bound | simulated | waking up to 1 ms late | real |
| --- | --- | --- | --- | --- |
| broadcast | 2.048 | 2.19 | 2.28 | 2.26 |
| scatter | 0.512 | 0.532 | | 0.54 |
| gather | 0.128 | 0.139 | | 0.16 |
| sum | 2.046 | 2.09 | 2.12 | 2.12 |

So `--simulate --late 1ms` stands in well for real processes, and two thirds of the excess is the
broadcast's depth: its root has sent everything at 2.047 s, and the last node has it at 2.254. A commit
takes 1 ms to decide and 8 to reach every rank. Ranks leave the opening barrier 20 to 30 ms apart, which
costs nothing, since the root is early and the pipeline is deeper than that. The benchmark's
checks run in nobody's timed region, and no periodic work showed.

The broadcast is 16 deep in its columns and 31 in its rows, so I expected rows that run both ways to save
15 stages. Simulated, in seconds:

| broadcast | on time | up to 1 ms late |
| --- | --- | --- |
| **as it is** | 2.197 | 2.258 |
| rows both ways | 2.217 | 2.267 |
| both ways in the last round only | 2.214 | 2.279 |
| in the first two and the last two | 2.209 | 2.270 |
| the root deals in reverse | 2.221 | 2.283 |
| packets half as large (before the last changes to this plan: 2.19, 2.28) | 2.15 | 2.26 |

The rows did get shorter, but each stage of a column then took two packet times and not one. Every port
is full, and with packets from both sides one of them always waits. Nothing was changed.

With the changes to commits and to the path of a packet that were made meanwhile, one run of 24 timesteps
had **1.068 for the first**, a median of 1.060 and a worst of 1.074. Two runs with faults
later on began with 1.059 and 1.063. That leaves 0.09 s between the median and the p99's aim.

**The slow timesteps are not explained for certain.** The only two that I caught, 5.29 and 5.19 s, came in a
run in which the virtual machine waited for its host's CPUs three to ten times as much as in the others.
In the first, both long collectives ended late, by 70 and 120 ms, with the usual CPU time, page faults and
wake-ups. Every port is full, so a core that is taken away is never made up for.

## A kill

It cost 1.25 s where 1.16 is allowed, of which the failed call's own time is 0.86. It now costs **1.05**,
and a timestep without the node 0.10, not 0.36. Against the longer healthy run's median, add 0.04.

| part | was | what was done |
| --- | --- | --- |
| Agreeing on the map | 0.04 | Nothing. |
| Zeroing 13 GB | 0.13 to 0.17 alone | Non-temporal stores: 0.05 to 0.06. `clzero` and wider stores were no faster. Zeroing only what was written would break promise 2, since the rest holds whatever the caller left. |
| The map's way from node to node | with the zeroing, 0.15 | A node woke its neighbours only after it had planned and waited for the disk, 28 ms on average under load. It now wakes them first. The files of a new map are written 0.2 to 0.7 s later. |
| Planning | 1.3 ms a node | 0.9, since the sum no longer lays out snakes. |
| The sum on the new map | 0.22 | 0.03: see below. |

**Rows and columns round a hole.** The snake's sum is 3% over the bound and 100 stages deep. With few
holes, `row-column` can stay: the node before a hole owns the hole's piece too, and takes its place in the
column. One dead node, simulated:

| sum | scale 10, on time | up to 1 ms late | full size, up to 1 ms late |
| --- | --- | --- | --- |
| `snake` | 2.24 | 2.33 | 2.23 |
| **`row-column`** | 2.12 | 2.16 | 2.13 |

A sum keeps its algorithm whatever is cut, so what decides its range is how often a ring must be relayed,
which doubles the time. Maps of 500 on which that happened, with 10 cuts on 32x32:

| dead nodes | 1 | 2 | 4 | 10 | 20 |
| --- | --- | --- | --- | --- | --- |
| columns and rings fight for links as equals | 6 | 9 | 28 | 87 | 185 |
| **flows of a sixteenth or less give way** | 0 | 0 | 2 | 6 | 18 |
| `snake` | 0 | 0 | 0 | 0 | 0 |

On 5x5 one cut did it on 23 maps of 500, and on 8x8 on none. So it is offered for one hole in every eight
columns. The broadcast still takes the snake, which is what a timestep without the node now costs.

## A cut between timesteps

The benchmark charges a recovery that falls between two timesteps to the next. One cut of 20 cost 1.03 s
that way, for three reasons.

- An idle node reads hellos only at its own heartbeats. So "1.25 heartbeats of silence" took up to three,
  which is 0.6 s, before the 0.4 s test even began. Now one heartbeat without news starts it, and a
  heartbeat is 100 ms.
- While 32 ranks on each core check their results, every hop of four waves waits for a time slice. The
  thread that drives a node now asks for short slices. On one core with 31 busy threads, a hop took 0.05 ms
  and not 0.65. It changed nothing in a healthy timestep.
- That was not enough, to my surprise. My reading is that a rank which has just checked for long is in
  debt to the scheduler, and it is that very thread which drives the node in the next barrier. Checking now
  runs in a thread of its own, at nice 5. The checks are the same, and so is the charge.

Three cuts of idle links in the last 0.3 s of a timestep, with the first two cures in both runs:

| checking | from the link's fall to the last install | the timestep that was charged |
| --- | --- | --- |
| on the rank's thread | 0.75, 0.75, 0.63 | 6.11, 6.15, 5.93 |
| **on its own** | 0.07, 0.10, 0.10 | 5.32, 5.40, 5.42 |

The 20 drawn cuts now cost **at most 0.52 s**, and heals at most 0.16
([raw](../../results/link-faults/nodes-and-cuts-again.txt)). The two that end between timesteps cost 0.46
and 0.36, each with its heal. After all this, 13,000 seeded schedules and 1,600 real faults kept every promise.

A real program that computes on all its cores between calls is like the first row, if its nodes share cores.
