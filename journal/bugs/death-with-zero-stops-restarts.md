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
on every rank, and a restart would run them again, so such a restart waits until the node is missed. The launcher asks up to 16 nodes, five times a second,
whether a rank has begun a call, or had one fail, under a map without it, or waits for a majority.

At first the restart only waited a second. An independent check found that a job whose rank 0 ended 4 s after the others was then run three times, with `--restarts 2`. If rank 0
ended 4 s before them, the job exited with 1, and not 0.

## Test

`tests/jobs/endings/launcher_endings_test.py`: `a_death_with_code_0_is_restarted_and_so_are_later_ones`, `a_death_that_skips_exit_handlers_with_code_0_is_restarted`
and `a_job_that_has_ended_with_code_0_is_not_run_again`.

`nor_is_one_whose_ranks_end_so_far_apart` failed with the wait of a second. `a_rank_that_the_others_miss_is_restarted_on_any_grid` covers a lost majority and several machines.
The test of `_exit` now lets the others call before it awaits the restart: until they do, they look just like ranks that have finished and are writing their results.

An independent check read the fix and ran the first case again, which held. So did a job whose ranks were workers of Python's `multiprocessing`.

## Cost

One more empty file for each rank. A node's status has one more field. A rank that dies by `_exit(0)` is not restarted before the others' next call.
If the temporary folder cannot take even an empty file, `_exit(0)` still counts as finished.
