# Naming the culprit

## The problem

When one rank stalls, all 1,024 wait. In a model that sums over rows and then over the world, the
world waits for 32 ranks, and 31 of those are only waiting for the last.

## Asking

| option | |
| --- | --- |
| A wave through the grid | It stops at the paused node that it is looking for, and shares the stuck job's links. Not built. |
| Nodes report all the time | Every healthy job pays, and it needs a collector. Not built. |
| **The command asks each node's own port** | It costs nothing until used, and silence is itself evidence. It needs a route to every node. |

Nodes are not asked at the same instant, so one round would blame whichever rank was caught between
two calls. We ask twice, a second apart, and believe only what both rounds show.

## The rules

- **A node** that does not answer may just be busy. It is blamed only if no neighbour hears it either.
- **A rank** is blamed if it is awaited while it is in no collective itself. A node's status first
  listed only the ranks that had not called, but "not late here" does not tell a caller from a
  non-member, so it lists the callers too. If every awaited rank waits elsewhere, the calls are crossed.
- **A link** is judged by its bytes over the time that it spent sending. Plain throughput would blame
  the victims, since a pipeline's links all run at the pace of the slowest. The difference between the
  rounds is used where there was traffic, or a day at full speed would hide a new fault.

On 32x32 with 1,024 processes, and a load average of some hundreds, each of these named one culprit
and nothing else: a paused node, whose row held up the world; a rank that never called, while the world
waited for 32; a link at a tenth, measured at 1.25 MB/s against 12.5. To repeat it:

    BLAME_GRID=32x32 build/tests/observe_tests --gtest_filter='*EachCulprit*'

That test lengthens the suspicion timeout. With the default, a paused node is dropped after 3 s, and
is then named as left out.

With emulation off nothing times a link's transmissions, so a slow real link is not found.

## The flight recorder

A file mapped into memory would survive SIGKILL, but would put the disk on every collective's path.
So the tape is in memory, and another thread saves it. A failed call is held back for up to 50 ms for
that, since programs often exit on one. Faults have loops of their own on the tape: with one loop, a
second of short sums would push out the fault. We had not foreseen that an evicted rank which keeps
calling does the same, and filled the story with its failures, so those now count as routine.

The main job at scale 10, timed alternately on an idle 32-core machine, four runs of five timesteps:

| | median timestep | range | CPU a timestep |
| --- | --- | --- | --- |
| the recorder's and the log's hooks removed | 5.030 s | 5.024 to 5.041 | 120 to 123 s |
| the defaults | 5.021 s | 5.010 to 5.046 | 119 to 124 s |

## The report

Grids are drawn on a canvas, because 64x64 has 16,384 links. The timeline is Chart.js, from Debian.

The first 64x64 page was 18.3 MB, and took 2.1 s to draw and 142 ms for each stage, because one
algorithm has dozens of channels between the same two nodes. With those merged into one flow, and
neighbours looked up in a table, it was 2.7 MB, 0.47 s and 29 ms, in software rendering.

Side by side, we first gave both timelines one scale. Beside `naive`'s 126 s, the other's bound, window
and timestep fell on one line. Now only the link loads share a scale.

The trace follows the Trace Event format and its structure is tested, but Perfetto itself is not in
Debian 12, and we have not opened a trace in it.
