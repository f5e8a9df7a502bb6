# Two kinds of wrong MPI program hang under the drop-in

## How it showed

The documents gave them as limits: lengths on both sides of the threshold, and `MPI_Finalize` in place of the first
taken call on a communicator other than the world.

## Cause

In the first, some ranks wait in the host, where the drop-in cannot reach them. In the second, the others wait in
`subgroup()`, while the finalizing rank waits in a barrier on the world, and so is no leaver yet.

## Fix

None. The first could be found by a collective before every short call, which is what passing calls on is meant to
save. The second could be found if a subgroup failed once a member had closed its parent. Leaving without the
barrier would have ranks poll the host while others finalize it, which can hang correct programs under MPICH.
Neither was tried.

## Test

`jobs.DropIn.a_long_sum_fails_if_the_others_make_a_short_one` and
`a_new_communicators_first_sum_fails_if_a_rank_finalizes_instead`, which are expected to fail.

## Cost

None.
