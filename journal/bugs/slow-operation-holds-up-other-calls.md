# A slow custom operation held up calls that did not need it

**How it showed.** Independent checks saw a barrier on another communicator, and a `wait_for(10ms)`, wait for an
operation of several seconds. Under a plan that borrows links, every rank's other communicators waited. With a lock in
the operation, that is a deadlock.

**Cause.** A rank ran all operations on one thread, and all its notices queued behind them. A borrower kept every port
for as long as its call took.

**Fix.** Each communicator's operations have a thread, and only its outcomes wait for them
(`runtime/rank_operations.hpp`). Its next call begins once they have returned. A borrower whose operation has run for a
second asks for a recovery, which takes the links back. The call resumes with the same plan, and so the same bits, once
the operation has returned.

**Test.** `jobs.HeldOperation.*`, whose operations do not return until the other calls have. All five hang without the
fix.
An independent check reran the first cases, and gave borrowers on grids of up to 7x7 an operation that was slow at every
use. All finished with the right sums. It found that [one operation could run twice at
once](operation-runs-twice-at-once.md).

**Cost.** Operations of different communicators could then [run at once](operations-share-scratch-space.md), which gave wrong sums. That part is undone, so outside the drop-in
a slow operation again holds up its rank's other custom operations. Other communicators can still wait a second for a
borrower's operation, and each such operation costs a recovery. A local rank's answers name their communicator.
That recovery has since gone: such a call [no longer borrows](slow-operation-keeps-borrowed-links.md).
