# The ocean ended without its last result

## How it showed

The root was killed after the last checkpoint was saved and before the last picture was drawn. The job exited
with 0, and its last line and `sea.png` were those of 100 steps before.

## Cause

All ranks resumed from the last step, and so skipped the loop in which the result is gathered.

## Fix

An attempt that starts from the last step gathers and draws it.

## Test

`tests/jobs/examples/ocean_files_test.py`: `a_kill_between_the_last_checkpoint_and_the_last_picture_loses_no_result`.

An independent check read the fix and ran the first case again, which held.

## Cost

Running a finished job again draws its picture again.
