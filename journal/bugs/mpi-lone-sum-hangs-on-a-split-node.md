# Where a node's ranks were on two machines, a rank that alone made a long sum hung the job

## How it showed

An independent tester gave rank 0 a long `MPI_Reduce` or `MPI_Allreduce`, and the others a short one. The job hung under both hosts, where it had ended with an error
until [such sums kept their bits](mpi-node-on-two-machines.md). That change had also taken the case out of its test.

## Cause

The rank waited in the host for the others to take the call too. Elsewhere the standby threads find that out (`step_watch.hpp`), but here no node starts, so they cannot talk.

## Fix

On a communicator that may take calls, each reduction, barrier and allgather that is left to the host first joins the short sum in which a taken call is compared. If some ranks have taken
the call and others have not, it fails on all, and so do the communicator's later collectives.

That sum is nonblocking (`comparisons.hpp`). A short `MPI_Reduce` does not wait for it, and a later call reads its result. A rank that has waited a second in a taken call asks the next member whether it has finalized (`finalize_watch.hpp`), and fails if so.

## What is still open

The rank still waits if another waits in a receive, a broadcast or a nonblocking collective. The host alone does too. That rank is inside the host, where nothing of the drop-in's can answer.

## Test

In `tests/mpi/drop_in_test.py`, `a_rank_that_alone_made_such_a_sum_gets_no_stale_message` has its first scene again, word for word. It hung before, as did `such_a_sum_fails_if_the_others_make_another_collective`.
The scene that had replaced it is now `nor_does_one_that_skipped_a_short_sum`. `jobs.DropIn.so_does_a_sum_where_a_nodes_ranks_are_on_two_machines` covers a rank that finalizes, and `a_sum_on_a_split_node_fails_if_the_others_wait_in_a_broadcast` is expected to fail.

An independent tester reran the case, and it ended with an error under both hosts. The restored scene is the old one, so no test is weaker. Files, windows and attribute callbacks between such sums did no harm.
The cost below is real: a program whose root receives a message before it joins a short `MPI_Reduce` hung under both hosts, and ran before this change.

## Cost

Only in such a job: one more sum of 56 bytes with each of those calls, and a barrier in `MPI_Finalize`. While that sum was blocking, a program that left a short `MPI_Reduce` early hung.
`jobs.DropIn.a_short_reduce_may_be_left_early_where_a_nodes_ranks_are_on_two_machines` and `short_reduces_on_a_split_node_are_left_early` cover that.
A rank may be 256 such calls ahead, and waits for them when it frees the communicator. If another rank takes the call by mistake, the root of the short one now stays in the host until the error handler ends the job, as with nodes.
Under Open MPI the sums block again once `MPI_Comm_idup` has been called on that communicator, as a precaution against its own nonblocking sums.
