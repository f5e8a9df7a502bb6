# A refused restore skips nothing of a Fortran batch

## How it showed

An independent check of the clients found it. A restore with no `outcome` was refused inside `world%batch`, and the
subroutine went on. So it did after a save.

## Cause

Only collectives and `wait` call `leave_body`. The checkpoints' calls and the splits only `report`, which is silent for
a provisional failure.

## Fix

`report` itself now leaves the body, so every call does.

## Test

`jobs.TheRestOfAFortranBatch.is_skipped_after_a_refused_restore`.
