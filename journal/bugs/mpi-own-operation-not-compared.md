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
its table to itself, so its operations are treated as if their places differed.

What one function of the program's reads, such as a global variable that says whether to add, is not compared. That is the limit which
[captured values](../../docs/promises.md#limits) have. To treat every operation as mpi4py's would fail correct programs: one that sends a struct as bytes
may leave other junk in its padding on each rank, and the library cannot tell that from a result.

An independent check found just that under mpi4py: a correct sum of `numpy.longdouble`s failed, since six bytes of each are junk. At first no type with one-byte parts or
`long double`s was compared any more, which gave wrong successes. Now each rank compares its results with the first rank's, byte by byte, and all are given the first's:

- The six spare bytes of a `long double` are never compared, in any language.
- One-byte parts may differ, if the two functions have one place, as mpi4py's can. But no element may differ in all its bytes. So an element of one byte is always compared:
  MPI may cut a vector between any two elements, so it cannot be a piece of a struct.
- Everything else must be the same.

What is left is a known issue: operations of mpi4py's that differ only in some one-byte parts of a longer element. It has no fix. Take a program whose function leaves another value in
byte 15 on each rank. It is correct if it never reads that byte afterwards, and wrong if it does. The two are one program until the call has returned.

| way out | why not |
| --- | --- |
| Fail the call | It was built, and failed the correct program. |
| Probe with other operands, and compare the bytes that are stable | Junk can be stable, and can follow the operands, as what is left on a stack does. Made-up operands can crash a function whose elements hold an index. |
| Find the Python callable, in mpi4py's private table | One callable may add on one rank and multiply on another, as the test's does. Two may do the same, and leave other junk. |
| Pass the call to the host | It gives the same wrong success. |

## Test

`a_programs_own_operation_and_its_type_are_compared`, in `tests/mpi/drop_in_test.py`.

An independent check got a wrong success from a sum against a maximum, when the first rank held zeros: the sample came
from the first and last ranks alone. The test now has such a case, and failed before.

`operations_that_differ_on_one_element_of_a_long_vector_are_told_apart`, and in `tests/mpi/debian_programs_test.py` `operations_of_mpi4py_are_told_apart`
and `operations_of_the_cpp_bindings_are_told_apart`, failed while there was only a sample.
`an_operation_of_mpi4py_may_leave_junk_in_padding` failed while all of mpi4py's were compared. `jobs.DropIn.operations_of_mpi4py_on_bytes_are_told_apart` and
`so_are_those_on_long_doubles_and_on_structs_with_a_byte` failed while such types were not. `so_are_those_that_differ_in_some_bytes_of_an_element_that_is_sent_as_bytes` is expected to fail.

An independent tester ran ten cases through three reductions under mpi4py, with right and wrong operations. Only the known issue gave a wrong success, and the changed test is stricter.
A function that wrote junk failed in two: on `Create_f90_real(18)`, whose six spare bytes are still compared, as before, and on structs that were sent as single `MPI_BYTE`s, which MPI does not allow.

## Cost

One more collective after any mismatch. A program whose ranks use different functions for one operation, or an operation of mpi4py's, pays a
mismatch for each taken call. Each rank then receives and combines every rank's vector, where it would have done one vector's worth.
It receives as much again from the first rank, and holds one more copy of its own vector, and 32 MiB. That now goes for mpi4py's operations on bytes and `long double`s too.
