# A communicator whose members all restart vanishes

## How it showed

An independent check restarted both members of a split by colour, and of a subgroup. `reopen()` found neither.

## Cause

Only the nodes that hold a communicator, or a sibling from the same split, keep its record.

## Fix

**None yet.** Other nodes would have to hear of it before it opens, and again when it closes, or their records would grow without bound. Any
minority of them may be lost with it, so that takes a majority each time. It was not tried.

## Test

`jobs.Communicators.one_whose_members_all_restart_is_found_again`, which is expected to fail.

## Cost

None yet.
