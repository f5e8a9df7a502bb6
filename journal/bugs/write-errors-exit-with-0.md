# Write errors exited with 0

## How it showed

With standard output on a full disk, `run`, `status --prometheus` and `plan --json` printed nothing and exited
with 0.

## Cause

Nobody looked at the result of the last flush. A search found the same in `--event-log`, `bench --history` and
`check-history`, and no `close` was checked.

## Fix

Every command ends in `finish_output()`, which turns 0 into 1 if any write failed. The failure is told once,
when it happens, and a running job goes on. A closed standard output counts as a failed write, and its number
can no longer go to another file.

The search left three writes unchecked: warnings to standard error, the noise of the `corrupt` fault, and the
`close` of a temporary key or address file, which is read back at once.

## Test

`tests/jobs/reports/launcher_output_test.py`: `FullDisk`.

An independent check read the fix and ran the first case again, which held.

## Cost

A launcher whose own disk is full exits with 1 where the other machines' exit with 0.
