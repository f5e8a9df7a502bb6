# One custom operation could run twice at once on a rank

**How it showed.** An independent check summed on three communicators at once, with one function that kept an operand in
a static variable. Sums succeeded with wrong values. Such a function was safe until
[each communicator got a thread](bug-slow-operation-holds-up-other-calls.md).

**Cause.** Nothing kept those threads apart.

**Fix.** Operations with one signature take turns (`runtime/operation_turns.hpp`). A turn ends after a second, since the
operation may be waiting for the other call. Different operations, and uses that take longer, may still overlap, as
`docs/api.md` says.

**Test.** `jobs.HeldOperation.on_a_leader_does_not_run_twice_at_once_within_a_second`, and likewise on a local rank.
Both fail without the fix.
A later independent check only read the fix. An operation that is held up while its caller handles an exception uses up its second too, so the next may then run beside it.

**Cost.** Each use can wait a second for each other communicator that uses the same operation. The message that asks a
local rank for an operation has one more field.
