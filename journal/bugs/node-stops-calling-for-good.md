# An exception could end a node's calling for good, unseen

## How it showed

It was found by reading. With one allocation refused on the thread that makes calls, a node waited out
`start-timeout`.

## Cause

The task that keeps a line caught only two kinds of exception, and nobody heard of its end. The node then
never called that neighbour again, and kept a pointer to the task's freed state. The task that takes calls
could end in the same way.

## Fix

A failed call is tried again whatever it threw, and a call that cannot be taken is dropped. The state belongs
to the node. If one of these tasks ends all the same, so does the process, as it does when its progress thread
has no memory.

## Test

`jobs.Calls.a_node_whose_calls_lack_memory_once_joins_or_dies_but_never_waits_in_vain`

## Cost

None.
