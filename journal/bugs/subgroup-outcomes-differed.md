# Members of a subgroup had different failures

## How it showed

By reading, and then in the tests below. A member that called after a second death named other ranks than an earlier one. And a name
that was used again gave `refused` on one member and `membership_changed` on another, if a member died between their calls.

## Cause

Each node made the failure up by itself, from the maps that it had held so far.

## Fix

The failure is read from [a decision](subgroup-never-opened-after-a-restart.md), and kept. A name that was used before is always
`refused`, or gives again the failure that it gave. A rank that came back does not know that the name was used, so the nodes that do tell it, by a decision. Until it has had an
outcome on the parent, it gets `membership_changed` instead.

At first a name whose subgroup had failed was `refused` as well. An independent check then found, in about one job of six with restarts,
that a rank which had come back was `refused` on its first call, where the others had `membership_changed`.

## Test

`engine.Subgroups.ARankThatComesBackHasTheFailureThatWasDecidedWithoutIt`,
`engine.Subgroups.AMemberThatCallsAfterASecondDeathNamesTheSameRanks` and `ANameThatIsUsedAgainIsRefusedOnAllWhoeverHasDiedMeanwhile`.

An independent check found nothing wrong in [its random runs](subgroup-never-opened-after-a-restart.md).

A check of the repeated failure ran 10,000 fresh seeds of `random_subgroups`, and twelve real jobs with restarts, three of which had
shown the bug. All held.

## Cost

A node keeps the failure of each subgroup that has failed.
