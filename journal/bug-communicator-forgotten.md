# A communicator whose members all restart vanishes

## How it showed

An independent check restarted both members of a split by colour, and of a subgroup. `reopen()` found neither.

## Cause

Only the nodes that hold a communicator, or a sibling from the same split, keep its record.

## Fix

**None yet.** Other nodes would have to hear of it before it opens, and again when it closes, or their records would grow without bound. Any
minority of them may be lost with it, so that takes a majority each time. It was not tried.

An independent check weighed two designs, and wrote neither. The parent's other nodes could keep a split's record until a decision shows it
closed. But that misses subgroups, and brings back a communicator that was closed if all its members restart before the next decision.
Or every opening and closing could be sent over the world's tree. That costs a packet a node for each communicator, needs records in pieces,
and makes every node's report in a recovery as long as the whole job's.

## Test

`jobs.Communicators.one_whose_members_all_restart_is_found_again`, which is expected to fail.

## Cost

None yet.
