# Two deaths pass for a split outcome in `bench`

## How it showed

An independent rehearsal of the main job found it. A second death ended a replay, and `bench` said that a promise broke.

## Cause

All ranks had `restore_needed` under one number. But the newcomer had it in the call that it was repeating, as promise 15
allows, and `Return::add` also compared the calls' places in the timestep.

## Fix

For `restore_needed` alone, the places may differ. The number, the error and the members are still compared. The cost is
that `bench` would miss such a difference outside a replay too.

## Test

`WorkloadWithCheckpoints.SeesNoSplitOutcomeIfASecondDeathEndsAReplay`, which counted one split outcome without the fix.
