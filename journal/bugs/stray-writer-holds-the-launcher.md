# A stray child that kept writing held the launcher

## How it showed

It was found by reading. A rank's child that has left its process group outlives the rank, and may go on
writing.

## Cause

When a rank ended, the launcher read its pipes until they were empty, and did nothing else meanwhile.

## Fix

It reads at most what the pipe can hold, or 1 MiB.

## Test

`tests/jobs/reports/launcher_output_test.py`:
`a_child_that_left_its_group_and_writes_for_ever_does_not_hold_the_launcher`.

## Cost

None.
