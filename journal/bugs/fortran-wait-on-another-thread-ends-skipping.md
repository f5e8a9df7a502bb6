# A wait on another thread ends a Fortran batch's skipping

## How it showed

An independent check of the clients found it. A batch's subroutine started a request, and another OpenMP thread waited
for it. After the region a sum failed, and the subroutine went on.

## Cause

`batch_bodies.c` counts a body's open requests in a list that each thread has for itself. So the count never came down.

## Fix

A request now holds the bodies in which it was started (`bindings/c/bodies.cpp`), whichever thread ends it.

## Test

`jobs.TheRestOfAFortranBatch.is_skipped_after_another_thread_has_waited_for_its_request`.
