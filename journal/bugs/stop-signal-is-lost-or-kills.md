# The stop signal was lost, or killed a rank that was starting

## How it showed

Independent checks of the launcher sent it to a machine with only spares, to a standby, and between two attempts. The job went on.
Sent while a rank had yet to call `join()`, it killed that rank, and the job never saved.

## Cause

`gridcast run` only passed the signal on to ranks, whose handler comes in `join()`. A standby dropped it, or left alone. Each
launcher had its own handlers, and between two the signal was fatal for a moment, and then ignored.

## Fix

The handlers belong to the process (`launch/process/warnings.hpp`). Every machine takes the signal as it takes `gridcast stop --at-checkpoint`,
and does not pass it on.

## Test

`tests/jobs/stops/stop_signal_test.py`: `stops_a_*`, `spares_a_rank_that_has_yet_to_join` and `is_not_lost_between_two_attempts`.

## Cost

Ranks and their scripts no longer get the stop signal from the launcher. Other warnings reach them up to 50 ms later.
