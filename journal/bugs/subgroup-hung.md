# `subgroup()` hung on other arguments or a leaver

## How it showed

An independent check gave one member another name or order, or had it leave the job. The others waited for ever, past their deadline.

## Cause

The call had no deadline, and a node where nobody had called knew nothing of the subgroup.

## Fix

It takes the parent's deadline. A node that opens one tells its neighbours in the call tree, and one that has a leaver then asks for
a decision, after which leaving is a `mismatch` as on any communicator. `engine/subgroup_ledger.hpp` has the protocol.

Other arguments name another subgroup, and at first only a deadline found them. An independent check saw that the argument below did not hold for a program with one thread, so that case is now fixed too.
A rank that has waited for a second with no deadline tells its node that it is *blocked*, once it has no other thread but OpenMP's idle ones, and no open call with a custom operation.
If another subgroup keeps waiting for a blocked rank, its node asks for a decision. Each node reports who is blocked where, and the leader finds the subgroups that wait, rank by rank, for a circle.
Those fail with `mismatch`, by the verdict, and so alike on all members. A circle is let be if one of its subgroups is about to fail anyway, as when a caller has not been told of a death:
a correct program can be in such a circle for a moment.

This takes it that a signal's handler neither starts a thread nor calls `subgroup()`. POSIX allows neither.

## What has no fix

Take two programs with no deadline. In both, rank 0 calls `subgroup("a", {0, 1})` and rank 1 calls `subgroup("b", {0, 1})`. The first is
mistaken, and does nothing more. In the second, another thread of each rank makes the other call after a time T, which the documents allow, and all four
calls must succeed. Until T the library has seen the same of both. If it fails the first at any time, it fails the second for a longer T.

- A default deadline, or a search for a cycle of waiting ranks, is such a failure. So is matching calls by their order on the parent, or by their
  name or ranks alone: the second program may differ in any of those.
- To count the process's threads settles nothing if there are several, since an idle one may wake. An open call's custom operation is the program's code too, and may start one.

So for such ranks the wait stays. `jobs.Communicators.they_hear_of_it_beside_threads_that_never_will` shows it, and is expected to fail.
`they_wait_for_as_long_as_other_threads_may_make_the_missing_calls` runs the very same program, lets its threads call after 6 s, and passes.

A member that waits in some other kind of call is not blocked in this sense. It is a rank that never calls, which only a deadline finds, on any communicator.

## Test

`engine.Subgroups.TheParentsDeadlineFailsItAlikeOnEarlyAndLateMembers`, `MembersThatGiveOtherArgumentsMissTheirDeadline` and
`AMemberThatLeavesInsteadIsAMismatch`. With no deadline, `MembersThatGiveOtherArgumentsNeedNoDeadline`, `ACircleOfWaitsFailsAndALongChainDoesNot`,
`jobs.Communicators.members_that_give_a_subgroup_other_names_need_no_deadline_to_hear_of_it` and `so_do_those_that_each_rank_opens_in_an_order_of_its_own`, which all hung before.
`ACircleThatADeathOpensIsNoMismatch` fails if such a circle is not let be.

An independent check found nothing wrong in [its random runs](subgroup-never-opened-after-a-restart.md).

An independent tester ran 42 real jobs of 4,032 subgroups amid kills, restarts and pauses. Where ranks kept one order, none was said to wait in a circle. Where they did not, none hung, and members had one outcome.
The test that replaced the simulated one is as strict. But the tester found [a circle that went unseen](subgroup-circle-goes-unseen.md), which is now found too.

## Cost

Two more control packets a node for each subgroup, of a new kind. A rank has a new command, and a recovery's report has two more lists for each communicator.
A rank that is blocked for over a second while another subgroup waits for it costs one or two recoveries, even in a correct program.
