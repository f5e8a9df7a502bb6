# A copied Fortran request reported another call's success

## How it showed

An independent check of the promises copied an open request, `q = r`, waited for `r`, which failed, and started `r` again. `q%wait` then reported success, with
the first sum's output zeroed, in 3 of 3 runs. Assigning over an open request did not stop the program either.

A developer found the same in communicators, by reading: after `same = part`, `part%free()` and another `duplicate`, `same` was still open, on freed memory.
Outcomes own all of their contents, and were not affected.

## Cause

Both types were a bare C pointer, which an assignment copies unnoticed. Closing one freed what its copies pointed to, and the next call's handle took that memory.

## Fix

Each handle comes with a ticket (`tickets.c`): a counter that is never freed, and its value at the time. Closing the handle advances the counter.
`wait` or `test` on a stale request stops the program. A stale communicator is closed, just like the one that was freed.
Whichever copy comes first may close the handle, so `move_alloc` and a function's result work as before.

A `handle` that the program takes from C, or frees in C, is as unchecked as in C. So is closing a handle while another thread is in a call on its copy.

## Cost

Both types grow from 8 bytes to 32, so Fortran programs must be compiled again. Opening and closing a handle each take a lock, which was not timed.
The process keeps 16 bytes for each of the most handles that were open at once. The test that the Fortran library has no shared variable now exempts that locked list.

## What is still open

gfortran 12 does not finalise the left side of an assignment. So `r = q` over an open `r` drops the request, and the program goes on without its outcome.
A defined assignment could notice. Both kinds were tried on a small model of the type, and broke a correct program, which grows an array of empty requests with `rs = [r]` and `rs = [rs, r, r]`:

| defined assignment | result |
| --- | --- |
| of the request | A segmentation fault: the left side is no longer allocated. |
| of a component of the request | The array has 1 element, and not 3. |

A developer then found one more way to notice: gfortran 12 does finalise an *allocatable* component of the left side. On the same model that stopped `r = q`, but correct programs too:

| allocatable component | result |
| --- | --- |
| whose final procedure stops the program if the request is open | It also stops `rs = [rs, r]` with an open request in `rs`, and a swap of two. |
| that is polymorphic, with its type's copying routine replaced by one that counts, so that only the last copy stops the program | Those two pass. But 6 of 23 other ways to move open requests broke, all of which work without the component. `where`, `merge`, `transfer` and two structure constructors stopped the program, and passing `holders%request` as an array of explicit shape crashed it. |

The compiler makes some copies as plain bytes, so no count of them is right. A check at the program's end would come after it has used the output that never came.

## Tests

`jobs.Fortran.a_copy_of_a_closed_request_stops_the_program` and `jobs.Fortran.a_copy_of_a_freed_communicator_is_closed` fail without the fix.
`jobs.Fortran.requests_and_outcomes_may_be_copied_and_moved_rightly` guards correct programs.
`jobs.Fortran.assigning_over_an_open_request_stops_the_program` is expected to fail.

## A later check

An independent tester reran the first case, and stale copies stopped the program in 6 of 6 runs. Four threads with 4,800 requests a rank got right sums in 3 of 3 jobs.
The test for shared variables is as strict as it was, but for the one name, whose list is only used under its lock.

The tester found one more cost. If a program assigns a live handle to the `handle` of a stale copy, and that has the freed one's address, the copy still counts as closed (7 of 7 jobs, and 0 of 2 on `e07fd12`).
That is [fixed](fortran-copy-with-a-live-handle.md).
