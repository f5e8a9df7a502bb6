# A duplicate inside a copy callback hung an MPI job

## How it showed

Two of four ranks called `MPI_Comm_dup` from an attribute's copy callback. A long sum on the outer duplicate
then hung.

## Cause

A thread held one promise of a twin. The inner duplication replaced and cleared it, so the outer duplicate had
a twin on some ranks only, and the rest left the call to the host.

## Fix

Promises nest, every constructor hides the outer one, and each is good only for a duplicate of its own parent.

## Test

`tests/mpi/drop_in_test.py`: `a_copy_callback_may_duplicate_another_communicator`.

An independent check read the change and ran the first case again, which held.

## Cost

None.
