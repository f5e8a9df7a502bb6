# An exit during `rejoin()` hung the whole job

## How it showed

An independent check had one thread call `exit(0)` while another was in `rejoin()`. The others' next call never ended.

## Cause

Leaving closed the communicators that the node had then, which was none. Admission then opened them, and nobody called or closed them.

## Fix

A node remembers which of its ranks have left, and closes their part of whatever it opens later.

## Test

`jobs.LeavingOrDying.an_exit_during_rejoin_does_not_hang_the_job`.

An independent check ran the test 15 times on a crowded host, and 120 jobs in which the exit came at once or within 4 ms of
`rejoin()`. None hung.

## Cost

None.
