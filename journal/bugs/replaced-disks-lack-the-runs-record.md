# Disks that are replaced under a live attempt never get the run's record

## How it showed

An independent check of the operator's tools gave each of three machines an empty folder in turn, while the run went on and confirmed checkpoints there.
After a power cut, every `resume` exited with 2, found no record of the run, and advised `gridcast create`. With two folders replaced, the run went on.

## Cause

Ranks claim a new disk and write their parts and records to it. But a launcher writes the `named-` record only as it enters an attempt, or ends the run (`launch/named/run_disk.cpp`).
By reading, once all disks but one have been replaced, the loss of that one is enough.

## Fix

A launcher looks at its folder every 5 s. If its ranks have claimed one that lacks this attempt's `named-` record, it writes that.

## Test

`tests/jobs/disks/disks_replaced_under_a_run_test.py`.
