# An MPI job hung when a node's ranks were on two machines

## How it showed

Eight ranks on eight machines with `GRIDCAST_GRID=2x2` hung in their first long sum, with no message.

## Cause

A node's ranks reach each other by a local socket, and nobody checked that they could.

## Fix

All ranks already learn each other's machines in `MPI_Init`. If a node is split, rank 0 says so and the host
runs every call. To end the job instead would have stopped programs that make only short calls, which ran
well.

But that let the machines decide [a sum's bits](bug-bits-differ-with-the-machines.md). No node can start, and the host's bits are not Gridcast's,
so a reduction that would be taken and is not exact now fails with the same message. Every rank has the same list of machines, so it fails on
all alike, and nothing is sent. The host still runs the rest.

## Test

`tests/mpi/drop_in_test.py`: `the_host_runs_everything_if_a_nodes_ranks_are_on_two_machines`. It gives one
rank another boot id, and is skipped without a mount namespace.

`a_sum_whose_bits_would_differ_fails_if_a_nodes_ranks_are_on_two_machines` has the sum that fails, and three calls that do not.

An independent check read the first change and ran the first case again, which held. Another found two holes in the second. When everything was to be taken, a
`Reduce_scatter` of floats still went to the host. And a rank that alone made a long sum, by mistake, was given the others' short one in its next call. So where the nodes cannot start, a
taken call now fails its communicator for good. `so_does_a_scattered_one_if_everything_is_to_be_taken` and `a_rank_that_alone_made_such_a_sum_gets_no_stale_message` failed before.

## Cost

Such a job's long sums of floats fail, and with them their communicators, until its grid or its launcher's mapping is put right.
