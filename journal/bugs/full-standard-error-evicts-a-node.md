# A full standard error got a healthy node evicted

## How it showed

An independent check paused the launcher, which reads the ranks' output, and cut a link. The node that warned of the cut was evicted.

## Cause

The node's thread wrote its log itself, and waited for the reader.

## Fix

The threads that a node depends on give their lines to a thread of the process (`os/error_output.hpp`). A warning is given 20 ms to
be written, unless an earlier line is still waiting. The process waits for all lines when it leaves, exits or calls
`gridcast::abort`, and before any line of its own threads, as it would for a write. Beyond 4 MB lines are dropped, and one says how
many. A process that is killed or calls `_exit` while its standard error is full loses what was waiting.

## Test

`FullStandardError` in `tests/jobs/ranks/hindered_node_test.py`. Both cases fail without the fix.

An independent check found that the wait at an exit [could hold up the whole job](last-warning-holds-up-the-job.md).

## Cost

One more thread in a node's leader.
