# At the limit on threads, one death aborted every survivor

## How it showed

In an independent check each rank used up its threads, and one was killed. The other eight aborted with `std::system_error`.

## Cause

Each save to the state folder started a thread, and nothing caught its failure. Asio had the same fault: it starts a thread for the
first host name that it looks up. A node that is only ever called came to that after a neighbour's death, and aborted too.
And a leader that could start no thread for a custom operation ran it on the node's own, which was silent meanwhile.

## Fix

`join()` starts the threads that a fault will need: those for the disk, the log, planning, custom operations and, where a neighbour's host has a name,
lookups. If it cannot, it throws `JoinError`, which names the limits. So the files are still written at the limit. If no
further thread can be had, communicators share one for their operations, and so may wait for each other.

## Test

`NoMoreThreads` in `tests/jobs/ranks/hindered_node_test.py`. All three cases fail without the fix, and the second without that for lookups alone.

An independent check reran the first case, which held. The launcher still counts three threads a process when it checks the machine's
limits, so between three and seven it is `join()` that reports the lack.

## Cost

The disk's thread now lasts as long as the node. With those for the log, planning and operations, a leader has seven threads where it had three.
