# Planning had no bound

## How it showed

One plan took 34 s in an independent check ([the stall](planning-silences-a-node.md)). With all links of the main job at half
their rate, its broadcast took 9.4 s of CPU to plan and its sum 5.1 s. Of the first 300 or so heavily damaged grids that a fuzzer
drew, ten took over 5 s.

## Cause

Most of that went into finding the next flow that waits for a route, which read the whole queue each time, and slow links put tens
of thousands of parts in it. The rest was searches and fights for links, whose number nothing limited.

## Fix

The queue takes constant time. Each search for routes has a `StepBudget` of 512 steps a node, and counts the links that it looks at.

- If flows are still without a route when it is spent, nobody borrows. Those that have a route are relayed along it, and the rest
  along a shortest one. That takes one search of the grid for each sender, and one pass over each route.
- If it is spent while slow links are relieved, flows keep their first routes. The plan that spares those links is still tried.

A routing has at most three budgets, and a plan routes each algorithm a fixed number of times at most. A budget for the whole contest
was tried and dropped. It made one plan 56 times slower to run. And it would have spanned a cached layout that routes, so members
with different pasts could have stopped at different places.

## Test

`Bound` in `tests/plan/bound_test.cpp` draws thin grids with up to 30% of their nodes dead, and up to all of their spare links cut
and all the rest slow. A plan must take at most 24 budgets and a rerouting 4, beside 4n² steps for writing plain routes on n nodes.
Those limits are lower than what can be proved. Without the budgets, the test fails. A second case has the verifier prove such plans, made by planners with
different pasts, and compares their order of combining with that on sound links.

The limits were at first a flat 32 and 8 budgets. A longer run found a rerouting of 8.1, on a 341x3 torus that was cut down to a
tree. Even its plain routes have millions of hops, so the limits now have a term for them.

An independent check ran 4,000 fresh sites through the verifier, and then cut the budgets to a few steps a node so that searches ran out
at all sorts of places. 1,200 more sites and 1,100 fault schedules showed no conflict, differing plan or changed order of combining.
One schedule hung, [for another reason](test-client-names-differing-subgroups.md).

3,840 more sites (`--gtest_random_seed=7001 --gtest_repeat=60`) were all within the limits. On a very busy host, the worst plan took 21 budgets, and the longest 1.9 s.

## Cost

Milliseconds of CPU to plan the main job's broadcast and sum at `--scale 100`, and the seconds that they are predicted to take.
The host was very busy.

| links | before | after |
| --- | --- | --- |
| those of `worn.toml` | 54 ms, 7.7 s | 36 ms, 7.7 s |
| a tenth at 10% | 1,715 ms, 30.5 s | 543 ms, 30.6 s |
| a quarter at 10% | 4,452 ms, 40.8 s | 894 ms, 40.8 s |
| all at 50% | 14,457 ms, 8.8 s | 628 ms, 8.8 s |
| 200 cut, and 30 nodes dead | 129 ms, 27.0 s | 97 ms, 28.5 s |

Where so many nodes are dead that a reduction's bid spends a budget, another algorithm may win than before, with other bits than
the last version's. That still follows from the members and the settings alone.
