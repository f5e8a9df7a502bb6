# The ocean overwrote checkpoints that it could not use

## How it showed

A run with fewer steps or another tile started from step 0 without a word, and replaced both checkpoints of
every rank.

## Cause

Such a checkpoint counted as missing, like a damaged one.

## Fix

A rank that holds a whole checkpoint of another shape or of a later step, or one that it may not read, objects
in the attempt's first call. The job then ends with 2 before anything is written. Damaged and missing files
are still survived.

## Test

`tests/jobs/examples/ocean_files_test.py`: `checkpoints_that_cannot_be_used_are_not_overwritten`, and
`a_damaged_header_is_not_taken_for_another_oceans`.

An independent check gave it the earlier version's files: a shorter run was refused, and a longer one went on
to a calm run's bits.

## Cost

The format changed: the digest now covers the shape, so that a damaged header is not taken for another
ocean's. Older files are still read.
