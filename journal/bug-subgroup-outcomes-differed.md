# Members of a subgroup had different failures

## How it showed

By reading, and then in the tests below. A member that called after a second death named other ranks than an earlier one. And a name
that was used again gave `refused` on one member and `membership_changed` on another, if a member died between their calls.

## Cause

Each node made the failure up by itself, from the maps that it had held so far.

## Fix

The failure is read from [a decision](bug-subgroup-never-opened-after-a-restart.md), and kept. A name that a rank has used before is always
`refused`. A rank that came back does not know that the name was used, so the nodes that do tell it, by a decision. Until it has had an
outcome on the parent, it gets `membership_changed` instead.

## Test

`engine.Subgroups.AMemberThatCallsAfterASecondDeathNamesTheSameRanks` and `ANameThatIsUsedAgainIsRefusedOnAllWhoeverHasDiedMeanwhile`.

## Cost

A name whose subgroup failed is now `refused` too, where it used to fail again with `membership_changed`.
