# Different operations counted as one if their code was made at run time

## How it showed

An independent tester gave `MPI_Allreduce` a product on one rank and a sum on the others, both Fortran internal procedures that use a variable of their host's.
The call succeeded with a mixture. So did the C API's, with GCC's nested functions and with callbacks of Python's `ctypes`.

## Cause

A function is known by its place in its file. An internal procedure is passed as a trampoline on the stack, and a callback lies in memory of libffi's. All that was in no file had one place.

## Fix

- On x86-64, GCC's trampoline is read, and the function behind it gives the place.
- Under the drop-in, any other such code counts as unknown, as [mpi4py's operations](mpi-own-operation-not-compared.md) do: every rank reduces all the data, and the results are compared.
- In C and C++ it is `refused`, on all ranks, unless the call has a signature. A callback's code is the same whatever Python function it leads to, so nothing else can tell two apart.

The Fortran module and the Python package have no custom operations.

## Test

`jobs.RunTimeCode.nested_functions_are_told_apart` and `callbacks_of_ctypes_need_a_signature`. In `tests/mpi/drop_in_test.py`, `internal_procedures_are_told_apart` and
`operations_whose_code_was_made_at_run_time_are_told_apart`. All failed before.

An independent tester gave C++ such code as a pointer, a `std::function` and a `std::ref`, and it was refused unless it had a signature. Under both hosts, three kinds of reduction were right with one
operation, and failed with two. But callbacks of `ctypes` share mpi4py's known issue: a sum and a product of two small integers that were sent as eight `MPI_BYTE` still gave a success. No test was changed.

## Cost

A correct program that gives the C or C++ API such code, other than that trampoline, must now give a signature too. Under the drop-in it pays what mpi4py's operations do.

## What is still open

That refusal is a bug of the fix's own, which a developer found by reading: the documents allowed the call, and it used to give the right answer.
`jobs.RunTimeCode.one_that_all_ranks_give_needs_none` is expected to fail.

| way out | why not |
| --- | --- |
| Compare the code, or its address | Two callbacks of `ctypes` have the same code, and one has different addresses on two ranks. |
| Try the function on a few values | Two that differ elsewhere would still give a mixture as a success. |
| Reduce on every rank and compare, as the drop-in does | Not built. That takes several collectives, and here a call has one number, may be a request, and may lose members between them. |

The fix stays, since the old bug was worse. That was a wrong result as a success, which nothing showed. This fails alike on all ranks, at the first call, loses nothing, and says that a signature mends it.
