# An error handler that throws was called twice

## How it showed

Found by reading, and then seen under `MPI_Comm_create`.

## Cause

The drop-in caught whatever came out of the host's constructor, and gave it to the handler as an error of its own.

## Fix

It catches only around its own check.

## Test

`an_error_handler_that_throws_is_called_once`, in `tests/mpi/drop_in_test.py`.

## Cost

None.
