# Hundreds of planners on one core kept a node from its turn

**How it showed.** `tools/slow-grid` ran 1,024 nodes on four cores that other work also used, after [the](starved-node-is-evicted.md) [other](node-waits-for-its-planners-lock.md)
two causes of silence were fixed. While all planned, one node was silent for over 4 s and lost its links, and healthy links were cut twice more. Nobody was evicted.

**Cause.** A fair scheduler has a thread wait in proportion to the time that it has just run, and planners were the nodes' equals. In 25 s of that job's context switches, two threads that drive nodes
were ready to run for 3.1 and 6.1 s, after 4 and 9 ms on the core.

**Fix.** A planning thread that has spent 25 ms of CPU on one plan is made nicer by 10, which gives it a tenth of the share (`os/long_work_gives_way.hpp`). Plans for grids with little damage are shorter than that.

**Test.** `PlanningThread.GivesWayToNodesOnceAPlanHasTakenMuchCpu`. With 256 nodes and 120 slow links on one core beside a busy loop, the nodes' threads waited for over 0.3 s
228 times in 45 s without the fix, and never with it.

**Cost.** That thread keeps its lower share for good. Where it competes with the program's computing for a core, later plans take up to ten times as long. Each plan reads the thread's CPU clock, and so does
each advance meanwhile.
