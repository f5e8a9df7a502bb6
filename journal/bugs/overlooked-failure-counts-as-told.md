# A failure that a batch's body overlooks counts as told

## How it showed

An independent check of the clients found it. A C++ body left its sum's outcome to the batch's end, but its own check
of the zeroed total threw first. The program redid the batch, which succeeded over three ranks of four. No rank had
looked at a `membership_changed`.

## Cause

`OpenCalls::note_told()` counts a failure as told once its call returns. So the dropped batch's change of members does
not stay due.

## Fix

A failure inside a batch counts as told only once the program has looked at it, as for the log of unchecked failures.
So a C program that only tests the status and then frees the handle hears of the change once more.

That alone made this program loop for ever: the next batch's first call failed for the change, unseen again. So a change
that was overlooked waits for the next batch's end. If that is dropped too, the first call of the one after has it.

## Test

`jobs.ADeathThatABodyOverlooks.is_told_after_the_body_has_thrown`.
