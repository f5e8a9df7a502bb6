# A program's own operation was very slow on a column type

## How it showed

An independent check: 90 s for the host's 1.7.

## Cause

Each packet was unpacked into newly zeroed memory as large as the type's span, which is the whole matrix.

## Fix

That memory is kept for the whole call, and comes from `calloc`, so only the pages that hold elements are touched.

## Test

`a_programs_own_operation_on_columns_does_not_copy_the_matrix`, in `tests/mpi/drop_in_test.py`.

## Cost

None.
