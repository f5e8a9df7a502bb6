# An exception destroyed the buffer of another thread's call

## How it showed

Rank 1 had a helper thread make a blocking sum on a buffer of the main thread's, which threw. The buffer was destroyed before
the helper was joined, and the others had a wrong sum as a success in 3 of 3 jobs.

## Cause

A blocking call used its buffers where they lay, on the assumption that its caller could not leave their scope.

## Fix

A blocking call from any thread but the one that joined now works on copies, as a request does. If there is no memory for
them it is `refused`, alike on all ranks. At first it then ran as before, and a developer's test of that gave the wrong sum again. Halting the node when another thread unwinds would have evicted correct programs,
which join their helpers in just that way and then catch the exception.

The thread that joined was left unprotected at first, on a helper's buffer. Nothing says whose a block of the heap is, so its calls now work on copies too if the
program has any other thread. The kernel counts those, and the library takes off its own. A program with one thread pays only for the count.

OpenMP's threads run nothing between parallel regions, so they are taken off too (`os/idle_team.hpp`). If there are as many threads as a team would have, an empty region
shows whether they are the team. Where the buffer lies settles nothing: another thread may own a block of any heap, or of a pool that is static or on the caller's stack. Nor can the copy wait for a throw.
The node is using the buffer by then, and to hold the thrower until the call ends would deadlock a program whose call needs that thread.

**What is left has no fix.** If the helper begins its call only after the buffer is destroyed, it hands the library valid memory
with junk in it. Take that program, and one whose helper has itself put the same bytes into the same buffer, which outlives it, while the main
thread unwinds and then joins it. Memory, calls and threads are the same in both, now and at the throw. Running the call gives the first a wrong sum. Failing it evicts the
second, and so any rank whose workers finish their work while it handles an exception. Holding it until the exception is over deadlocks the second. Sending the bytes
that [a snapshot](exception-destroys-a-table.md) kept at the throw gives the second a wrong sum. Nor need there be a `free()` to hear of, since the buffer may be on a stack.

So the library must give both programs one outcome, and each outcome breaks a promise to one of them. That leaves a choice, which elsewhere goes against the wrong sum: the call could be `refused`, which evicts nobody.
But by what rule?

- *While another thread unwinds.* The helper may as well call once the handler has begun, or has ended and `main` is about to return. The buffer is as destroyed then, and no thread has an exception.
- *If the buffer has changed since the latest throw.* So has that of nearly every call that follows an exception. It would also take a snapshot at each throw of every program.
- *If another thread has ever thrown.* Only this covers the case, since nothing marks the end of an exception's effects. It stops every program with threads for good at its first exception.

A narrower rule refuses correct calls at random and still leaves the wrong sum. The call is given memory that the program has destroyed before making it, and no function can tell that from its arguments.

**Nor has a `zero_copy` call a fix.** It is the program's word that the buffers outlive the call, as MPI demands of every call. The node reads them where they lie, at any time. At another thread's throw, a
program that keeps its word and one that does not are still the same. To go on gives the second a wrong sum. To halt the node evicts the first at any exception, to hold the thrower can deadlock it, and to copy then is what it has declined
for lack of memory.

## Test

`jobs.Unwinding.a_helper_threads_call_does_not_use_a_buffer_that_an_exception_has_destroyed` and
`the_joining_threads_call_does_not_use_a_buffer_that_a_helpers_exception_has_destroyed`, each of which gave a wrong sum before, as did `nor_does_one_that_finds_no_memory_for_its_copies`. What is left is shown by
`jobs.Unwinding.a_helper_thread_does_not_begin_a_call_on_a_destroyed_buffer` and `nor_does_one_that_is_zero_copy`, which are expected to fail. The correct twin of the first is
`a_helper_may_fill_its_buffer_and_call_while_an_exception_joins_it`.

An independent check read the first fix and reran the first case, which held. Another found that every OpenMP program paid for the copies
(`jobs.BlockingCall.nor_beside_the_idle_threads_of_openmp`). Other programs with threads still do, so `copies_nothing_beside_another_thread` is expected to fail.

## Cost

In a program with several threads, a blocking call holds a copy of both its buffers. The promise of a fixed window did not allow
that. It also takes the time that [a request's copies](../decisions/endings.md) do. `Call::zero_copy` declines both, and C and Fortran can start a `zero_copy` request and wait for it.
Python, the drop-in and the benchmark set that, and are unchanged. Any other blocking call of the thread that joined makes one more system call, and one of over 256 KiB beside OpenMP's threads runs an empty region.

**Why the fix stays.** The copies, and the refusal where there is no memory for them, are new since `24e4f93`, and break the promise of a fixed window. They cannot be made only when needed, as shown above.
The old bug was worse: it gave the others a wrong sum as a success. This costs memory or gives a clear error, and the program can decline it.

An independent tester reran the first case after the refusal was added (no wrong sum in 3 jobs), and each new test ten times on a crowded host, with the same outcome each time. No earlier test was changed for it.
