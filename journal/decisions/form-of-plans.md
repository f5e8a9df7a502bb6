# The form of plans

## The problem

Every node must plan for itself in a few milliseconds, a broadcast is a million packets, and a
verifier must prove a plan free of conflicts and deadlock *under any timing*.

## Options

These were weighed on paper. Only the last was built.

| form | why not |
| --- | --- |
| Each algorithm as code that calls send and receive | Nothing to verify without running it, and each would need its own credits and abort. |
| A table of chunks by time step | Millions of entries, and free of conflict only while nodes keep step. |
| A graph of chunk dependencies | As large, and bounded memory needs a second argument. |
| **Loops of steps, joined by bounded byte streams** | |

The last is a Kahn network. No step can observe timing, so one symbolic run speaks for all runs: the
same bytes meet in the same order, and either all runs finish or none does. Streams carry bytes and
not messages, so the two ends need not agree on pieces. That is what lets a gather pass on a
thousand uneven blocks as a few full packets, without the nodes on the way knowing where they belong.

An algorithm describes the whole grid, and the plan keeps one node's lanes. All flows are still
declared, since routing needs them, but that is a push onto a vector. On 32x32, the first plan of a
fresh planner took 0.3 to 1.5 ms, with every rival's estimate included.

## What was wrong at first

- A lane was one plain loop, which cannot start one phase a few rounds after another. `Step::lag`
  was added for the allreduce, and then turned out to be the cure for the reduce too.
- I expected the engine's first-come order among lanes to be good enough everywhere. It is for
  broadcasts. For reductions it is not: see [long-reductions.md](long-reductions.md).
- Algorithms first competed on predicted time alone. On a 32x32 mesh that chose one ring of 1,024
  nodes for the allreduce, with 12.5 kB pieces: 1.03 of the bound on a perfect clock, and three times
  the packets. On the torus the same ring took 5.3 times the bound once wake-ups came 0.3 ms late.
  Now every packet pays a toll, and a ring's pieces are split in three.

## Scatter and gather

A gather's senders cannot share links, so blocks stream through the tree of shortest paths, nearest
first. Scatter is its mirror. `direct`, in which the root borrows links and sends to each owner, was
built to compare. For 6.4 MB on 32x32 at 12.5 MB/s, on the virtual clock:

| | even blocks | skewed | planning |
| --- | --- | --- | --- |
| `spanning-tree` | 1.005 | 1.006 | 0.4 ms |
| `direct` | 1.011 | 1.018 | 30 to 50 ms, to route 1,023 flows |
