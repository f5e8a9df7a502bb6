# The drop-in compared neither a program's own operation nor its type

## How it showed

An independent check: `MPI_LONG` against `MPI_DOUBLE`, with different operations, was a success.

## Cause

All such calls had one signature.

## Fix

The signature holds the type's predefined parts in order, and the place of the function, which `MPI_Op_create`
notes. A correct program may have one operation in two places, as in two executables. So if nothing else differs,
all ranks try their functions on the same 256 KiB, from every rank's input. The call fails if the results differ, and
goes to the host if not.

## Test

`a_programs_own_operation_and_its_type_are_compared`, in `tests/mpi/drop_in_test.py`.

An independent check got a wrong success from a sum against a maximum, when the first rank held zeros: the sample came
from the first and last ranks alone. The test now has such a case, and failed before. Functions that differ only
outside the sample still go to the host, and get its answer. Two copies of one function gave right results in all four
reductions under Open MPI, in place too.

## Cost

One more collective after any mismatch. A program whose ranks use different functions for one operation pays a
mismatch and four small collectives for each long call, which the host then runs. Operations that share a wrapper,
as mpi4py's may, are not told apart.
