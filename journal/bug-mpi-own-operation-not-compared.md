# The drop-in compared neither a program's own operation nor its type

## How it showed

An independent check: `MPI_LONG` against `MPI_DOUBLE`, with different operations, was a success.

## Cause

All such calls had one signature.

## Fix

The signature holds the type's predefined parts in order, and the place of the function, which `MPI_Op_create`
notes. A correct program may have one operation in two places, as in two executables. So if nothing else differs,
every rank reduces all ranks' inputs with its own function. The call fails if the results differ at any step, and gives that result if not.

At first they tried only a sample of 256 KiB, and then left the call to the host, so functions that differed elsewhere gave a wrong success. So did
operations that share a wrapper. Open MPI's C++ bindings give the program's function to `ompi_op_set_cxx_callback`, where it is now noted. mpi4py keeps
its table to itself, so its operations are treated as if their places differed, but for one case below.

What one function of the program's reads, such as a global variable that says whether to add, is not compared. That is the limit which
[captured values](../docs/promises.md#limits) have. To treat every operation as mpi4py's would fail correct programs: one that sends a struct as bytes
may leave other junk in its padding on each rank, and the library cannot tell that from a result.

An independent check found just that under mpi4py: a correct sum of `numpy.longdouble`s failed, since six bytes of each are junk. So where a type has one-byte parts or
`long double`s, mpi4py's operations are known only by their places in its table, and two that share a place go unnoticed. That is a known issue. A function that writes
its rank into a byte of padding and four functions that each write one number there show the library the same type, place, inputs and results.

## Test

`a_programs_own_operation_and_its_type_are_compared`, in `tests/mpi/drop_in_test.py`.

An independent check got a wrong success from a sum against a maximum, when the first rank held zeros: the sample came
from the first and last ranks alone. The test now has such a case, and failed before.

`operations_that_differ_on_one_element_of_a_long_vector_are_told_apart`, and in `tests/mpi/debian_programs_test.py` `operations_of_mpi4py_are_told_apart`
and `operations_of_the_cpp_bindings_are_told_apart`, failed while there was only a sample.
`an_operation_of_mpi4py_may_leave_junk_in_padding` failed while all of mpi4py's were compared. `jobs.DropIn.operations_of_mpi4py_on_bytes_are_told_apart` is expected to fail.

## Cost

One more collective after any mismatch. A program whose ranks use different functions for one operation, or an operation of mpi4py's, pays a
mismatch for each taken call. Each rank then receives and combines every rank's vector, where it would have done one vector's worth.
It holds one more copy of its own, and 16 MiB.
