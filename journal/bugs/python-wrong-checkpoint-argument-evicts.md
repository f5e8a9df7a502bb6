# A wrong argument to Python's restore evicts the node

## How it showed

An independent check of the clients found it. `world.restore(state, wait=False)` on one rank raised `TypeError` and
evicted its node. The manual promises `Refused` on all ranks.

## Cause

`save`, `restore`, `start_over` and `flush` have only `_in_step`. Unlike `_collective`, that does not turn Python's own
error for an argument into a refusal.

## Fix

They refuse as the collectives do, at no cost.

## Test

`jobs.PythonCheckpointArguments.that_are_wrong_are_refused_on_all_ranks`.
