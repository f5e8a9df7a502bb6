# A worker thread's sum after exit() has begun kills an MPI job

## How it showed

An independent check: a static object's destructor lets a thread make its last sum, joins it, and finalizes. The
hosts finish, and the drop-in's rank dies.

## Cause

Once `exit()` has begun, another thread's call halts the node, since its buffers may have been destroyed
([endings](endings.md)).

## Fix

None. Take that program, and one whose worker sums a static vector that an earlier destructor has already freed. The
library sees the same in both: `exit()`, a wait for the thread, and then its call with an address on the heap. The
first must succeed, and promise 2 says that the second must not. Passing the call to the host gives the second a
wrong sum as a success. Withholding the others' success until `MPI_Finalize` deadlocks the first. Buffers that are
mapped after `exit()` began could be told apart, but that would serve only workers that allocate so late, and only
by the allocator's whim. A death is the lesser harm.

## Test

`jobs.DropIn.a_destructor_may_wait_for_another_threads_long_sum`, which is expected to fail.

## Cost

None.
