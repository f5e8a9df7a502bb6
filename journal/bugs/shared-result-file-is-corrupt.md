# A result on a shared disk was corrupt

## How it showed

Eight machines ran `bench --json result.json` on one disk. All exited with 0, and the file was not JSON.

## Cause

Each wrote the file in place, and their texts differ in length. `check`, `report` and `trace` wrote in place
too, and `check` emptied its file before it began.

## Fix

All four write a draft under a random name, flush it and rename it (`cli/output_file.hpp`). Links and the
file's mode are kept. What cannot be replaced, such as a pipe, is written in place.

## Test

`tests/jobs/reports/launcher_output_test.py`: `ResultFiles`.

An independent check read the fix and ran the first case again, which held.

## Cost

An `fsync`, and the whole text in memory. Another hard link to the file keeps the old text. A `check` that
does not finish leaves the earlier result.
