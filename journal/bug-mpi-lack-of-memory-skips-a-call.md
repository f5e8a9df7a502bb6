# A lack of memory made the drop-in skip a call

## How it showed

Found by reading. With one allocation failing, and errors returned, a rank's second sum met the others' first and
gave a wrong result as a success.

## Cause

An exception while deciding whether to take a call, or while making its refusal, went to the error handler with no
number taken. One after the call had run made a refusal that took a second number.

## Fix

Where no refusal can be made, or the number may have been taken, the rank dies. So it does if it cannot give a new
communicator its twin. If no thread can be started to open a subgroup, the calling thread opens it.

## Test

`a_rank_that_lacks_memory_never_skips_a_call`, in `tests/mpi/drop_in_test.py`.

A thread that opens a subgroup itself does not poll the host meanwhile, which can hang a correct program. That is a known issue:
`jobs.DropIn.a_new_communicators_first_sum_lets_messages_in_at_the_limit_on_threads`.

## Cost

Such a rank dies where it used to return an error.
