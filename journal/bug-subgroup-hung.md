# `subgroup()` hung on other arguments or a leaver

## How it showed

An independent check gave one member another name or order, or had it leave the job. The others waited for ever, past their deadline.

## Cause

The call had no deadline, and a node where nobody had called knew nothing of the subgroup.

## Fix

It takes the parent's deadline. A node that opens one tells its neighbours in the call tree, and one that has a leaver then asks for
a decision, after which leaving is a `mismatch` as on any communicator. Other arguments cannot be found without a deadline: they name
another subgroup, and another thread of that rank may yet call for this one. `engine/subgroup_ledger.hpp` has the protocol.

## What has no fix

Take two programs with no deadline. In both, rank 0 calls `subgroup("a", {0, 1})` and rank 1 calls `subgroup("b", {0, 1})`. The first is
mistaken, and does nothing more. In the second, another thread of each rank makes the other call after a time T, which the documents allow, and all four
calls must succeed. Until T the library has seen the same of both. If it fails the first at any time, it fails the second for a longer T.

- A default deadline, or a search for a cycle of waiting ranks, is such a failure. So is matching calls by their order on the parent, or by their
  name or ranks alone: the second program may differ in any of those.
- To count the process's threads settles nothing. The first program may have idle ones, as under OpenMP, and the second may start its own from a signal's handler.
  It could end the wait of a program with one thread, at the price of failing that last one. That was not written.

An independent check found that the argument stands for a program with several threads. For one with a single thread it rests on that handler alone, and a
fix would need a search for cycles of such ranks in a recovery, which it did not try.

So the wait stays, as it does for two ranks that wait on different communicators.
`jobs.Communicators.members_that_give_a_subgroup_other_names_need_no_deadline_to_hear_of_it` shows it, and is expected to fail.

## Test

`engine.Subgroups.TheParentsDeadlineFailsItAlikeOnEarlyAndLateMembers`, `MembersThatGiveOtherArgumentsMissTheirDeadline` and
`AMemberThatLeavesInsteadIsAMismatch`.

An independent check found nothing wrong in [its random runs](bug-subgroup-never-opened-after-a-restart.md).

## Cost

Two more control packets a node for each subgroup, of a new kind.
