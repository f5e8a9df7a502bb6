# An exception destroyed a table that an open operation used

## How it showed

Rank 1 started a sum whose custom operation referred to a table, declared after the request, and then threw. The table was
destroyed first, a slow destructor came next, and the others had a wrong sum as a success in 3 of 3 jobs.

## Cause

The operation runs on a thread of the library's, which knew nothing of the exception until the request was destroyed.

## Fix

That thread now reads the count of exceptions that the C++ runtime keeps for the thread that started the request, before the
operation and again before its result is used (`client/unwinding.hpp`). While that thread unwinds, or is in a new `catch`, the
operation waits. A request that is destroyed meanwhile ends its incarnation first, so nothing made from junk leaves the node. An
unrelated exception only delays the operation until its handler ends.

**What is left has no fix.** Take a destructor that waits for the request, declared after it, and a table. Declared before that
destructor's object, the table outlives the wait: the program is correct, may catch the exception and go on, and its sum must
succeed. Declared after it, the table is junk. In both, the library sees the same calls from a thread in the same state. It
cannot copy or checksum the table, since nothing says what an operation refers to. So it must either break the first program or
let the second through. The same holds where the thread waits for some other call, or outside the library for a rank that needs
this request. So the operation goes on whenever the thread waits in the library, and after 30 s if another thread does.

An independent check agreed that the library cannot tell the two programs apart. That rules out any fix that runs the operation on
this rank and lets the correct program succeed. It leaves two others, and neither was tried. Failing the call in both programs
would evict a correct rank for an unrelated exception. Having another rank run the operation needs a new plan in mid-call, the
same captured values there, and a rank that is not unwinding itself.

Nor is anything seen of an exception that has been handled to the end before the operation is next needed. The program has then
gone on with a dangling reference, as it could have with no exception. A `zero_copy` request is not guarded, and nor is a program
that is linked to a libstdc++ of its own. By reading, a handler also goes unseen if the request was last seen alive in another handler
whose exception had the same address.

## Test

`jobs.Unwinding.an_operation_does_not_use_a_table_that_an_exception_has_destroyed`, and for correct programs
`jobs.Unwinding.a_request_that_outlives_an_exception_goes_on`. What is left is shown by
`jobs.Unwinding.a_destructor_that_waits_does_not_use_a_destroyed_table`, which is expected to fail.

The same check found [two more bugs](bug-long-handler-gave-a-wrong-sum.md), and added `nor_does_one_of_a_local_rank`, since no
test had run the guarded operation outside a node's leader.

## Cost

A request with a custom operation makes no progress on its node while its thread is in a handler and does not wait or test.
A request that is destroyed by an exception at just the moment when it finishes may end its incarnation needlessly.
