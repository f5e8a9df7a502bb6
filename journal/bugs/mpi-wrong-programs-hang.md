# Two kinds of wrong MPI program hung under the drop-in

## How it showed

The documents gave them as limits: lengths on both sides of the threshold, and `MPI_Finalize` in place of the first
taken call on a communicator other than the world.

## Cause

In the first, some ranks wait in the host, where the drop-in cannot reach them. In the second, the others wait in
`subgroup()`, while the finalizing rank waits in a barrier on the world, and so is no leaver yet.

## Fix

**`MPI_Finalize`.** The barrier is gone. The standby thread leaves at once, which fails any subgroup that needs the rank, while the calling thread polls
the host. A summary is gathered after that. The barrier had also kept ranks from polling MPICH while others finalized it, which
[the launcher's barrier](mpich-hangs-in-finalize.md) now does.

**The threshold.** A vote through the host before every call was tried first. It found the mismatch, but took a sum of 8 bytes on four ranks from 1 or 2 us to 9 or 15.
It also made every short broadcast synchronise, and sent messages for programs that take no call, which the documents rule out.

Instead a rank that has waited for some seconds asks the others' standby threads whether they left this call to the host, and gives up if one did.
`src/bindings/mpi/step_watch.hpp` has the steps. No collective could carry that, since those ranks make none, so nodes now flood *bulletins*.
The counts cannot be compared after such a failure, nor after a death, so either one now fails the communicator's later collectives too.

Nothing can fetch a rank out of the host's own call. Those ranks wait until the job is ended, as the default error handler does.
A rank answers for the last 1,024 communicators that it has freed, and no older one.

## Test

`jobs.DropIn.a_long_sum_fails_if_the_others_make_a_short_one` and `a_new_communicators_first_sum_fails_if_a_rank_finalizes_instead` hung before. So did, in
`tests/mpi/drop_in_test.py`, `they_fail_the_taken_call_though_the_others_never_take_one` and
`finalize_fails_a_new_communicators_first_call_with_or_without_nodes_and_a_summary`. `a_late_rank_is_not_taken_for_one_that_has_left_the_call_to_the_host`
is a correct program.

An independent check looked for a correct program that is failed, under both hosts, and found none. It had three threads a rank make, use and free communicators, with ranks that were 6 s late or
stopped for 5 s among short, long and nonblocking calls. It also forked without pause, finalized late in an exit handler, and stopped a leader or a local rank for 12 s as it finalized.

## Cost

A new message between nodes, a new command and field between a node and its ranks, and two private functions of `Communicator`. Once nodes run, each rank asks its node
for bulletins every second. A taken call that waits for over 4 s floods one, and another every 20 s. Under an MPICH that has the flaw and no PMI-1,
a rank may poll for a moment after another has begun to finalize.
