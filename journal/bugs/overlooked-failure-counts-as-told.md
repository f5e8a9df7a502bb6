# A failure that a batch's body overlooks counts as told

## How it showed

An independent check of the clients found it. A C++ body left its sum's outcome to the batch's end, but its own check
of the zeroed total threw first. The program redid the batch, which succeeded over three ranks of four. No rank had
looked at a `membership_changed`.

## Cause

`OpenCalls::note_told()` counts a failure as told once its call returns. So the dropped batch's change of members does
not stay due.

## Fix

None yet. It could count only once the program has looked at it.

## Test

`jobs.ADeathThatABodyOverlooks.is_told_after_the_body_has_thrown`, a known issue.
