# A copy of hard links shares its original's table of attempts

## How it showed

An independent check of the disks' redesign copied a stopped run's folder with `cp -al`, resumed the original, and ran a job on the copy.
The original's next save was refused: "a newer job has claimed". Under `b901ad5f` it went on.

## Cause

`disk/attempts` is the only stored file that is changed in place (`storage/attempt_table.cpp`), so a claim in either folder shows in both.

## Fix

A claim first removes a table that has another link, and so begins one of its own.

## Test

`ACopyOfHardLinks` in `tests/jobs/disks/outdated_voters_test.py`.
