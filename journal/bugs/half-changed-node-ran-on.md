# A node that an exception had left half changed ran on

## How it showed

`jobs.FailingAllocations.in_rejoin_and_reopen` failed once on a crowded host. An allocation had failed on a leader, and *another* node
stopped at an assertion: a verdict said that all were prepared, and it was not. It did not recur in 3,600 such jobs. With another thread making
calls while the victim died, the same assertion came in 3 of 736, and a communicator was lost in another.

## Cause

An exception on the program's thread, while that drove the node, ended the process only in `help_until()`. On the way there it let go of the progress
lock. Until the process was gone, another thread could drive the node from where the exception had left it. If that was halfway through merging
a neighbour's report, the node proposed a verdict without it. That could have made a success of a collective that some member had not finished.
The first failure left no trace of which thread it was; by reading, the progress thread may already be waiting for the lock.

## Fix

The exception now ends the process inside the lock. A local rank's reading of its notices had the same flaw, and is mended alike.

## Test

`jobs.FailingAllocations.in_rejoin_on_a_rank_that_dies_slowly`. Without the fix it shows only by chance. With it, none of 3,551 such jobs failed.
A later independent check read the library's other handlers and locks, and found no other way to drive a half-changed node. It left two leads, both for
a lack of memory on the thread that takes calls. `Poller::post()` notes a task before it has room for it, so the next may wait for another wake-up. And the
answer to `gridcast status` would write to a freed frame if its wait could not begin. With each of that thread's 99 allocations refused in turn during a
`status`, the rank went on or was ended by `std::terminate()`, and neither lead was seen.

## Cost

None.
