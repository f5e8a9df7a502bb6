# One death with exit code 0 turned off all restarts

## How it showed

A rank called `exit(0)` with a call open. Neither it nor a rank that crashed later was restarted, in spite of
`--restarts 5`.

## Cause

The launcher took any exit code of 0 for a rank that had finished.

## Fix

A rank that is halted by its own exit leaves a note for the launcher, which then counts it as dead. A rank
that calls `_exit(0)` runs none of our code, and still counts as finished: many programs end so, and a restart
would run them again.

That part is open. The README lists it, and its test is marked as a known issue.

## Test

`tests/jobs/launcher_endings_test.py`: `a_death_with_code_0_is_restarted_and_so_are_later_ones`.

An independent check read the fix and ran the first case again, which held.

## Cost

None.
