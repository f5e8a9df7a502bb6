# One death with exit code 0 turned off all restarts

## How it showed

A rank called `exit(0)` with a call open. Neither it nor a rank that crashed later was restarted, in spite of
`--restarts 5`.

## Cause

The launcher took any exit code of 0 for a rank that had finished.

## Fix

A rank that is halted by its own exit leaves a note for the launcher, which then counts it as dead.

A rank that calls `_exit(0)` or `exec` runs none of our code. So `join()` leaves a note too, which the rank removes as it begins to leave. An exit
with 0 that leaves that note behind is a death. A program that never joins has no note, and finishes as before. Many programs end with `_exit(0)`
on every rank, and a restart would run them again, so such a restart waits a second, and does not come if the job has ended by then.

## Test

`tests/jobs/launcher_endings_test.py`: `a_death_with_code_0_is_restarted_and_so_are_later_ones`, `a_death_that_skips_exit_handlers_with_code_0_is_restarted`
and `a_job_that_has_ended_with_code_0_is_not_run_again`.

An independent check read the fix and ran the first case again, which held.

## Cost

One more empty file for each rank. With `--restarts`, ranks that all end by `_exit(0)`, but over a second apart, are now restarted like any that die.
If the temporary folder cannot take even an empty file, `_exit(0)` still counts as finished.
