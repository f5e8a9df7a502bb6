# `reopen()` gave the older of two subgroups of one name

## How it showed

An independent check opened two subgroups under each of twelve names, and restarted their common rank. For some names it was given the older.

## Cause

Admission ordered communicators by their split's number in its parent. A subgroup has a hash there.

## Fix

No survivor need have seen both, so each communicator now has a generation, from a logical clock. The members' highest goes
up the call tree, and down again with `matched`, so every node that is prepared knows it.

## Test

`engine.Subgroups.ReopeningGivesTheLatestOfAName`.

An independent check read the fix and reran the first case, which held.

## Cost

One more control packet a node for each split or subgroup, of a new kind. `matched` and a split's record each carry one more number.
