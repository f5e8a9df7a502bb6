# Ranks go home to a lost machine

One independent check of the core suspected it, and the next showed it on real processes.

## How it showed

On 3x3 with `--spares column`, row 0 is lost and comes back idle. It then falls silent again, and a save comes within `suspicion-timeout`.
Both spares give their ranks back and end. Only four of the nine nodes can still vote, so the job is ended, and its confirmed checkpoint is lost.
With no save in that time, the job goes on. Nor did it show on 1x5, or with a fourth silent node, perhaps since the save then waited for them.

## Cause

Only read. A save needs no idle node, so its success says nothing of them. `choose_movers()` and `Node::Parts::hand_over()` go by the last map, and a mover gives up its vote before
the next is agreed. Movers may be a quarter of the nodes, which with a machine of a third is over half.

## Fix

[A mover votes until a map leaves it out](a-mover-gives-up-its-vote.md).

## Test

`jobs.MovingToSilentNodes`.
