# Jobs that can never go on

## The problem

A failing program is a death, and `isolation-timeout` is 10 minutes. So one exception in a job of two
nodes left the other waiting that long. `tests/launch/stranded_test.cpp` has the cases.

## Options

| option | |
| --- | --- |
| A node that sees a majority `gone` returns `isolated` at once | Promise 7 says that calls wait for the timeout. A node also sees only its neighbours' deaths. |
| The launcher counts deaths against the grid | Ends a job that lost its nodes one map at a time, and is well. |
| It counts them against the maps in the state folders | Those may be stale, or on a full disk. |
| It tells the survivors to end their incarnations | The documented loop then waits in `rejoin()` for two more minutes. |
| **It asks the nodes, and ends the job only if all of them need a majority** | Chosen. `launch/process/majority_check.hpp` has the rule. |

A job of two nodes now ends about 2.5 s after its start. Until some process has ended nothing is asked,
and after that one node a machine is asked twice a second.

Two kinds of survivor must not be killed. One needs no more calls, and may be writing its results: it is
left alone. One only waits to leave, with its output still in its buffers: it is let go.

## What it does not do

- A rank that works on while a request is open counts as waiting. If it means to save its state on
  `isolated`, it must set a short `isolation-timeout`.
- A paused node, or a machine that is out of reach, holds the verdict back, since it may have a later map.
- Losing a node before the first map is still left to the start timeout.
