# Where a node's ranks were on two machines, a rank that alone made a long sum hung the job

## How it showed

An independent tester gave rank 0 a long `MPI_Reduce` or `MPI_Allreduce`, and the others a short one. The job hung under both hosts, where it had ended with an error
until [such sums kept their bits](mpi-node-on-two-machines.md). That change had also taken the case out of its test.

## Cause

The rank waited in the host for the others to take the call too. Elsewhere the standby threads find that out (`step_watch.hpp`), but here no node starts, so they cannot talk.

## Fix

On a communicator that may take calls, each reduction, barrier and allgather that is left to the host first joins the short sum in which a taken call is compared. If some ranks have taken
the call and others have not, it fails on all, and so do the communicator's later collectives.

## What is still open

The rank still waits if another makes none of those calls: if it finalizes, or waits in a receive, a broadcast or a nonblocking collective. The host alone does too. It cannot tell that rank from a late one without
a way to ask it. Broadcasts, scatters and gathers could be compared too, but programs count on leaving short ones early, and those would then hang in its place.
The change that brought this stays, since the bug before it was worse: it failed correct programs.

## Test

In `tests/mpi/drop_in_test.py`, `a_rank_that_alone_made_such_a_sum_gets_no_stale_message` has its first scene again, word for word. It hung before, as did `such_a_sum_fails_if_the_others_make_another_collective`.
The scene that had replaced it is now `nor_does_one_that_skipped_a_short_sum`. `jobs.DropIn.so_does_a_sum_where_a_nodes_ranks_are_on_two_machines` is expected to fail.

An independent tester reran the case, and it ended with an error under both hosts. The restored scene is the old one, so no test is weaker. Files, windows and attribute callbacks between such sums did no harm.
The cost below is real: a program whose root receives a message before it joins a short `MPI_Reduce` hung under both hosts, and ran before this change.

## Cost

Only in such a job: one more sum of 56 bytes before each of those calls. So a short `MPI_Reduce` synchronises there, as MPI allows, and a program that needs to leave one before the others enter it hangs.

The hang of a short `MPI_Reduce` that is left early, which an independent tester showed, is a known issue. No fix was tried. The change stays, since MPI allows that wait, and mpi.md promises that a lone sum fails.
`jobs.DropIn.a_short_reduce_may_be_left_early_where_a_nodes_ranks_are_on_two_machines` is expected to fail.
