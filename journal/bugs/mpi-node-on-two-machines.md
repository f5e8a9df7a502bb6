# An MPI job hung when a node's ranks were on two machines

## How it showed

Eight ranks on eight machines with `GRIDCAST_GRID=2x2` hung in their first long sum, with no message.

## Cause

A node's ranks reach each other by a local socket, and nobody checked that they could.

## Fix

All ranks already learn each other's machines in `MPI_Init`. If a node is split, rank 0 says so and the host
runs every call. To end the job instead would have stopped programs that make only short calls, which ran
well.

But that let the machines decide [a sum's bits](bits-differ-with-the-machines.md), since the host's are not Gridcast's. For a while a reduction that would
be taken and is not exact failed instead, which refused a valid call. Now it runs with no nodes (`include/gridcast/without_nodes.hpp`). A plan depends on the
settings and the members alone, so each node's first member runs that node's program, and the host carries the messages. The ranks first compare their calls, their
plans and their counts of calls that were left to the host.

## Test

`tests/mpi/drop_in_test.py`: `the_host_runs_everything_if_a_nodes_ranks_are_on_two_machines`. It gives one
rank another boot id, and is skipped without a mount namespace.

`a_long_sum_keeps_its_bits_if_a_nodes_ranks_are_on_two_machines` and `so_do_short_and_scattered_ones_if_everything_is_to_be_taken` compare a job's bits with
and without the split, and failed while such sums did. By hand, the bits were the same for eight grids from 1x1 to 4x4, with a mesh, a cut and a placement among them, and never the host's.
`wrong_sums_fail_on_all_ranks_there` has the mismatches.

An independent check read the first change and ran the first case again, which held. Another found two holes in the refusal. When everything was to be taken, a
`Reduce_scatter` of floats still went to the host. And a rank that alone made a long sum, by mistake, was given the others' short one in its next call
(`a_rank_that_alone_made_such_a_sum_gets_no_stale_message`).

An independent tester compared 250 seeded reductions on five grids, with and without a split, and the bits were the same. Threads and an open `MPI_Comm_idup` did no harm.
But at `afeb718` a rank that alone made a long sum hung the job, 4 times of 4, where it had ended it with an error. The changed `a_rank_that_alone_made_such_a_sum_gets_no_stale_message` leaves that case out, so it is less strict.
The other replacements are as strict. Under MPICH, such a sum also failed in a program that held all the communicators that it may.
[The hang](mpi-lone-sum-hangs-on-a-split-node.md) and [the failure](mpi-split-node-needs-a-communicator.md) have been fixed since, and that test has its first scene again.

## Cost

Each such sum is planned anew. A node's first member holds copies of all its node's inputs and outputs, and of whatever it has
not yet read. The sum has the host's guarantees: its messages may share links, and no fault is survived.
