# A program's `abort(143)` stopped its named run for good

## How it showed

An independent check of named runs had a rank call `abort()` with 143, 75 and 69. The first was recorded as a stop for good.
With the others, `resume` exited with that code, with nothing saved and no next attempt.

## Cause

Stop orders were told apart by their exit code, and a rank's own code is put there.

## Fix

An order has a kind (`bootstrap::StopOrder::Kind`), and all that follows from it goes by that.

## Test

`tests/jobs/stops/stop_signal_test.py`: `AProgramsOwnCode`.

## Cost

The note and the launchers' message have one more field. So the command and the library must be of one release, on all machines.
