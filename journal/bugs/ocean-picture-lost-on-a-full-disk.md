# The ocean's picture was lost on a full disk

## How it showed

With `sea.png` on a full disk, the job exited with 0.

## Cause

`stbi_write_png` checks only that the file opens, and it writes over the old picture.

## Fix

The picture is made in memory, and written as the checkpoints are: under another name, checked, flushed and
renamed. The line of results is checked too.

## Test

`tests/jobs/examples/ocean_files_test.py`: `a_picture_that_cannot_be_written_fails_the_job_and_spares_the_old_one`.

## Cost

Two `fsync`s for each picture.
