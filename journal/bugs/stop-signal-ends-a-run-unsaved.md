# The stop signal ended a named run with 75, and nothing saved

## How it showed

An independent check of named runs sent the stop signal to a machine that was claiming a live attempt. All machines ended
their ranks with SIGTERM and exited with 75. Twelve steps were lost. A run also gave 75 if its attempt failed between the signal and the save.

## Cause

A launcher whose ranks had not started answered the signal with a stop order of code 75. Once it had entered an attempt,
all of that attempt's launchers took the order up.

## Fix

The signal only asks for a stop at the next save, in whichever attempt that comes. A launcher ends without one only after it has
known of no attempt for 3 s (`NamedAttempt::answer_stop_signal`). It then gives 75, since no step of its own is unsaved.
If it has been in an attempt since the signal, that one did not save, and it gives 69. Hosts without a place follow the same rule.

To wait for a save in every case was rejected. A machine that is cut off would wait for ever, while the others have saved and gone.

## Test

`tests/jobs/stops/stop_signal_test.py`: `waits_for_a_save_on_*`, and `gives_no_75_if_the_attempt_is_lost_before_it_saves`.

## Cost

A machine with no attempt takes up to 3 s longer to end. If an attempt begins in that time, the run goes on until its first save.
