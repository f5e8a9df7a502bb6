# An exception destroyed the buffer of another thread's call

## How it showed

Rank 1 had a helper thread make a blocking sum on a buffer of the main thread's, which threw. The buffer was destroyed before
the helper was joined, and the others had a wrong sum as a success in 3 of 3 jobs.

## Cause

A blocking call used its buffers where they lay, on the assumption that its caller could not leave their scope.

## Fix

A blocking call from any thread but the one that joined now works on copies, as a request does. If there is no memory for
them it runs as before, and is not refused. Halting the node when another thread unwinds would have evicted correct programs,
which join their helpers in just that way and then catch the exception.

**What is left has no fix.** If the helper begins its call only after the buffer is destroyed, it hands the library valid memory
with junk in it. A correct program, whose buffer is declared earlier and really holds those bytes, makes the same call in the
same state. A call of the thread that joined, on a helper's buffer, is not copied either: that would double the main job's memory.

## Test

`jobs.Unwinding.a_helper_threads_call_does_not_use_a_buffer_that_an_exception_has_destroyed`. What is left is shown by
`jobs.Unwinding.a_helper_thread_does_not_begin_a_call_on_a_destroyed_buffer`, which is expected to fail.

An independent check read the fix and reran the first case, which held.

## Cost

Such a call holds a copy of both its buffers, which is a third exception to the fixed window, and takes the time that
[a request's copies](endings.md) do. `Call::zero_copy` declines both. Python and the drop-in set that, and are unchanged.
