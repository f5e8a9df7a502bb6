# A backup of the senior of two disks takes a run back

## How it showed

An independent check of the disks' redesign backed up the first of two hosts, and let a standby replace the second. It then put the backup back, and started both hosts without the standby.
The run restored step 3, though step 7 was confirmed and whole on the standby. With three hosts it waits.

## Cause

The senior disk is a majority alone, so it changes the voters without the junior's knowledge. Its backup and the outdated junior are then all of the old set, and
`are_all_here()` in `storage/record.cpp` lets the copy count. That rule held only while every majority had two disks.

## Fix

A junior that is an original no longer vouches for a copy of its senior. The cost: to move only the senior's folder by copying now needs `--lost-disks`.

## Test

`by_one_backup_of_two_hosts` in `tests/jobs/disks/outdated_voters_test.py`.
