# An MPI job hung when a node's ranks were on two machines

## How it showed

Eight ranks on eight machines with `GRIDCAST_GRID=2x2` hung in their first long sum, with no message.

## Cause

A node's ranks reach each other by a local socket, and nobody checked that they could.

## Fix

All ranks already learn each other's machines in `MPI_Init`. If a node is split, rank 0 says so and the host
runs every call. To end the job instead would have stopped programs that make only short calls, which ran
well.

## Test

`tests/mpi/drop_in_test.py`: `the_host_runs_everything_if_a_nodes_ranks_are_on_two_machines`. It gives one
rank another boot id, and is skipped without a mount namespace.

An independent check read the change and ran the first case again, which held.

## Cost

None.
