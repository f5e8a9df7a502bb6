# A lack of memory made the drop-in skip a call

## How it showed

Found by reading. With one allocation failing, and errors returned, a rank's second sum met the others' first and
gave a wrong result as a success.

## Cause

An exception while deciding whether to take a call, or while making its refusal, went to the error handler with no
number taken. One after the call had run made a refusal that took a second number.

## Fix

Where no refusal can be made, or the number may have been taken, the rank dies. So it does if it cannot give a new
communicator its twin. Opening a subgroup took a thread, so that the caller could poll the host, and without one a correct program could hang.
`subgroup()` now lets its caller do the waiting, and no thread is started.

## Test

`a_rank_that_lacks_memory_never_skips_a_call`, in `tests/mpi/drop_in_test.py`.

`jobs.DropIn.a_new_communicators_first_sum_lets_messages_in_at_the_limit_on_threads` hung before.

## Cost

Such a rank dies where it used to return an error. `subgroup()` has a second form, which is private to the drop-in.
