# With `TMP` set and no `TMPDIR`, `status` and `stop` found no job

## How it showed

It was found by reading.

## Cause

The launcher made its folder in `TMPDIR` or `/tmp`. The search went by the standard library, which also reads
`TMP` and `TEMP`.

## Fix

Both use one function.

## Test

`jobs.Directions.a_job_is_found_when_tmp_is_set_and_tmpdir_is_not`

## Cost

None.
