# The testers' client named a subgroup that nobody else did

## How it showed

In an independent check, schedule 2000500018 hung. Rank 5 had come back, and waited in `subgroup()` for a roster that held itself.
The others had opened that name without it.

## Cause

The client was a wrong program. It drew a roster from the members that the parent had when each rank opened it, and for a rank that
came back those are later ones. The documents say that ranks which give different rosters wait for each other.

## Fix

It draws from the members as of the parent's latest split, which is the only call that puts such a rank in step before a subgroup.
No check, limit or seed changed.

## Test

`SeededSchedule.HasAllRanksNameTheSameSubgroup` hangs without the fix.

## Cost

None.
