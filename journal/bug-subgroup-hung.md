# `subgroup()` hung on other arguments or a leaver

## How it showed

An independent check gave one member another name or order, or had it leave the job. The others waited for ever, past their deadline.

## Cause

The call had no deadline, and a node where nobody had called knew nothing of the subgroup.

## Fix

It takes the parent's deadline. A node that opens one tells its neighbours in the call tree, and one that has a leaver then asks for
a decision, after which leaving is a `mismatch` as on any communicator. Other arguments cannot be found without a deadline: they name
another subgroup, and another thread of that rank may yet call for this one. `engine/subgroup_ledger.hpp` has the protocol.

## Test

`engine.Subgroups.TheParentsDeadlineFailsItAlikeOnEarlyAndLateMembers`, `MembersThatGiveOtherArgumentsMissTheirDeadline` and
`AMemberThatLeavesInsteadIsAMismatch`.

An independent check found nothing wrong in [its random runs](bug-subgroup-never-opened-after-a-restart.md).

## Cost

Two more control packets a node for each subgroup, of a new kind.
