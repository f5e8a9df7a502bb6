# Planning silenced a node, and the job stalled by itself

## How it showed

An independent check slowed a tenth of the main job's links to a tenth of their rate. A timestep of 4.5 s then took over three
minutes on 32 cores, with 598 false warnings of cuts and lost majorities. On 9 busy cores another job of 1,024 nodes completed
nothing for 8 minutes after its last fault, with 932 false cuts. On a 128x8 mesh with most links cut, a node was evicted for
having made a call. One plan took 34 s, where the README said 17 ms.

It had been seen before. `0876e12` recorded it in [slow-links.md](../decisions/slow-links.md), and `da6a5e2` deleted the record, with
nothing explained. It read:

> **`worn.toml` on 1,024 processes has not been shown to keep its windows.** Other work took 68 to 79% of the host in
> those runs, and three of the four missed even their first, healthy timestep. Both runs with routers then finished no timestep for
> 90 s or so, until they were stopped: starved nodes took good links for cut, and lost their majority again and again. I have not
> traced that. Each false cut also has a node predict its cost, which may feed it. As far as they got, their digests were those
> of the kill alone.

One of those runs is `results/slow-links/worn-router-host-69-percent-busy.txt`. It has the same symptoms, and has not been
run again under the same load.

## Cause

Plans, reroutings and predictions were made on the thread that sends hellos. The neighbours of a node that was planning dropped
its links. That made a new map with more damage, which took longer to plan for, and so on. And
[routing had no bound](planning-has-no-bound.md). The simulator charged nothing for planning, and so could not see it.

## Fix

The core hands all three to its driver (`engine/planned.hpp`), which has a thread for them. Until its plan comes, an attempt
only keeps its packets, as a late node does. Work that a newer map has overtaken is skipped. The thread starts in `join()`, so a
program that later uses up its threads cannot put planning back on the node's.

The commit trees are still made on the node's thread, since it needs them to answer. They searched the whole grid once for each
slow link (`Map::sparing`). That is now one pass with the same result. A node with many communicators
[shows that it is alive](starved-node-is-evicted.md) between one's trees and the next's.

## Test

`SlowPlanning` in `tests/engine/slow_planning_test.cpp`. `sim::Setup::planning_step` charges a node for each step of its
planning, and stops it for as long if it plans by itself. With `start_planning` made to do the work at once, all three cases fail.

A share of the seeded schedules also runs with planning charged for (`SeededSchedule.KeepsEveryPromiseWhenPlanningTakesTime`).

Real jobs after the fix, on a host of 32 cores whose load average, with their own processes, was 100 to 900. None cut a healthy
link, lost its majority or evicted a node.

| job | result |
| --- | --- |
| 1,024 nodes on 4 cores, the links on both sides of a row at 10% | that timestep took 29 s and 7 maps |
| 1,024 nodes on all cores, a tenth of the links at 10% | 203 s and 38 maps |
| 256 nodes on 2 cores: a tenth and then a quarter at 10%, all at 50%, then healed | 46, 78 and 271 s, 189 maps, and 4.5 s again at the end |

So such a timestep ends, but is still slow where nodes share cores. Slow links are found a few at a time, and each map has every
node route again.

An independent check added `HeldPlanning` in `tests/jobs/ranks/hindered_node_test.py`, which stops a real node's planning in mid-plan. Deadlines
fire, deaths are agreed and its rank can exit meanwhile. Some 460 random faults on real processes, under ThreadSanitizer or
AddressSanitizer, showed no race but the tester's own look at open outputs, and no use after free.

That many slow links took many maps [has since been fixed](slow-links-take-many-maps.md).

3,400 fresh schedules with planning charged for drew no complaint. The same check reran the first cases, with load averages of 130 to 1,500. All held
but one, and one had to be begun again since the host was too busy for its healthy start. On 1,024 nodes and 24 cores at `--scale 100`, a tenth and then
a quarter of the links at 10% gave timesteps of 61 and 112 s, with no false cut, eviction or conflict.

**256 nodes on one core, with 120 slow links.** One run of three had an eviction, while several other large jobs shared the host.
Its log was not kept. A fourth run shared its core with three busy loops. There one node was silent for about 3 s and a healthy link was
reported cut, but nobody was evicted and the job recovered. Planning threads compete with the nodes' own as equals, and share locks
such as the allocator's with them. It was [that lock](node-waits-for-its-planners-lock.md).

## Cost

One more thread a node. A call whose plan is not among the last 32 of its communicator passes between two threads and back.
No format changed.
