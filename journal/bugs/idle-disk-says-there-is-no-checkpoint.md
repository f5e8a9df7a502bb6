# An idle disk says for ever that the run has no checkpoint

## How it showed

An independent check of the disks' redesign ran on three machines, one of them a spare, and removed the `confirmed-` files of the other two, as a backup does that a save overtakes.
The named run began afresh. So it did with `--lost-disks` and both other folders empty. `b901ad5f` started no rank without those files.

## Cause

An idle disk gets a record only when the voters change or its vote is needed (`checkpoint/disk_votes.cpp`), so it keeps the run's first, which names no checkpoint.
If that is the newest that is found, `judge_disks()` says to begin afresh, whatever `checkpoint-` folders lie beside it.

## Fix

The run's first checkpoint is news for idle disks, and parts on a disk with no record forbid a fresh start.

## Test

`if_only_a_spares_disk_has_a_record` and `to_its_beginning_if_all_parts_are_lost` in `tests/jobs/disks/outdated_voters_test.py`.
