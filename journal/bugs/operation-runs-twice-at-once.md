# One custom operation could run twice at once on a rank

**How it showed.** An independent check summed on three communicators at once, with one function that kept an operand in
a static variable. Sums succeeded with wrong values. Such a function was safe until
[each communicator got a thread](slow-operation-holds-up-other-calls.md).

**Cause.** Nothing kept those threads apart.

**Fix.** Operations with one signature take turns (`runtime/operation_turns.hpp`). At first a turn ended after a second, since the
operation might be waiting for the other call. But then a slow use, a starved one, or one that was held up while its caller handled an
exception could still meet the next. A wrong sum is worse than a wait, so a turn now has no limit. Different operations could still overlap, which was
[a bug of its own](operations-share-scratch-space.md).

That brought a hang, which an independent check found: an operation kept its turn while it waited for its caller's handler to end, and the handler
waited for another use. It now gives the turn up meanwhile (`jobs.Unwinding.a_handler_may_join_a_thread_that_uses_the_same_operation`).

**Test.** `jobs.HeldOperation.on_a_leader_does_not_run_twice_at_once`, and likewise on a local rank.
Both fail without turns, and with turns of a second.

**Cost.** A slow operation holds up that rank's other calls with the same operation, as it did before. The message that asks a
local rank for an operation has one more field.
