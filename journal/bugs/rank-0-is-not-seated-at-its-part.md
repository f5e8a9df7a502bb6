# Rank 0 is not seated at its part, so one damaged file refuses the restore

## How it showed

An independent check of the disks' redesign met it in three of about 60 random series of faults. Rank 0 had saved on a spare, the power failed, and its copy was damaged.
`gridcast run` was refused. A named run lost one attempt.

## Cause

A listing does not show damage, so the spare's seat is not a needed one, and `launch/host/seats.cpp` moves a rank 0 that has input only for those. Before any rank has
started, even an input of `/dev/null` is not known to be empty. By reading, a named run with real input is refused in every attempt.

## Fix

The first host says whether its input is empty, before any rank starts. [If it is not](rank-0s-input-leaves-a-copy-unread.md), rank 0 still stays.

## Test

`jobs.AWholeCheckpoint.is_read_from_a_spare_*`.
