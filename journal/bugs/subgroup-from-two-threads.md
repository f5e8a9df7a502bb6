# One of two threads that opened the same subgroup hung

## How it showed

An independent check had two threads of a rank ask for one subgroup at once. The first never returned.

## Cause

The rank lists its open calls by communicator and number, and the second took the first one's place.

## Fix

The second is `refused` at once, as the node would have refused it.

## Test

`jobs.Communicators.of_two_threads_that_open_one_subgroup_one_is_refused`.

An independent check read the fix, reran the first case, and ran the tests 15 times on a crowded host. All held.

## Cost

None.
