# Fortran's `MPI_FINALIZE` crashed in a library that was opened at run time

## How it showed

A Fortran model that Python had loaded crashed in `MPI_FINALIZE` under the drop-in, and ended well without it.

## Cause

The drop-in defines that function, and called the next one of the name. The host's Fortran library had been
loaded with `RTLD_LOCAL`, so there was none, and the pointer was null.

## Fix

Then the C function is called, which is all that the host's would do.

## Test

`tests/mpi/drop_in_test.py`: `a_library_that_is_opened_at_run_time_may_finalize`.

An independent check read the change and ran the first case again, which held.

## Cost

None.
