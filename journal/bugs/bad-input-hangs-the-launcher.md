# Bad input hung the launcher, or crashed its ranks

## How it showed

`--listen nonsense` made every rank abort, `--hosts 'a[0-2147483647][]'` spun, and `--settings /dev/full` was
read without end.

## Cause

The address was first looked at by the ranks. Empty brackets give no host, so the limit on hosts was never
reached. Files were read to their end, and a read that failed counted as the end.

## Fix

All three are refused with exit code 2 before anything starts. Settings, workloads, faults, hosts and
addresses that are not in a regular file may hold no zero byte, and at most 256 MiB.

## Test

`tests/jobs/endings/launcher_endings_test.py`: `BadInput`.

## Cost

None.
