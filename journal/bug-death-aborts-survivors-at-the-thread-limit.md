# At the limit on threads, one death aborted every survivor

## How it showed

In an independent check each rank used up its threads, and one was killed. The other eight aborted with `std::system_error`.

## Cause

Each save to the state folder started a thread, and nothing caught its failure. Asio had the same fault: it starts a thread for the
first host name that it looks up. A node that is only ever called came to that after a neighbour's death, and aborted too.

## Fix

`join()` starts the threads that a fault will need: those for the disk, the log, planning and, where a neighbour's host has a name,
lookups. If it cannot, it throws `JoinError`, which names the limits. So the files are still written at the limit.

## Test

`NoMoreThreads` in `tests/jobs/hindered_node_test.py`. Both cases fail without the fix, and the second without that for lookups alone.

## Cost

The disk's thread now lasts as long as the node. With the two for the log and planning, a leader has six threads where it had three.
