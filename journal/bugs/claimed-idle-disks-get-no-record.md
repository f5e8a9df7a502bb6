# Idle disks get no record if one machine has all ranks

## How it showed

An independent check of the disks' redesign put all ranks of a `gridcast run` on one machine, and repeated the command without that machine's disk. Beside two machines of spares, the job began afresh.
After a shared folder had been copied to both of two machines, it restored step 2 for step 24. `b901ad5f` began afresh in both cases. A named run waits, but
with `--lost-disks` it begins afresh, which `b901ad5f` did not.

## Cause

`note_disks()` forgets the idle machines if one disk is a majority alone, even though they have just been claimed. They keep their founding marks, which may outnumber
half of the ranks, or their copy of a record whose only voter they answer for.

## Fix

Idle machines are forgotten only if ranks on several machines share that disk.

## Test

`to_its_beginning_if_the_only_disk_with_parts_is_lost`, `to_its_beginning_beside_two_disks_that_it_has_claimed` and `to_a_copy_of_its_shared_folder_that_it_has_claimed` in `tests/jobs/disks/outdated_voters_test.py`.
