# Faults that were due together struck in any order

## How it showed

An independent check gave six faults the same `after`. They struck in another order in each run, so a `heal`
could come before its `cut`. It came with [the fix for past faults](past-faults-struck-again.md).

## Cause

Each fault's time was turned into a delay and back, with two readings of the clock.

## Fix

Timers are set to the time itself, each a nanosecond after the one before it in the file.

## Test

`jobs.Faults.those_that_are_due_together_strike_in_the_files_order`
A later independent check only read the fix, and found nothing.

## Cost

None.
