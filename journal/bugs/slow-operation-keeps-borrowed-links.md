# An operation with many slow uses kept borrowed links

**How it showed.** An independent tester gave one rank of a damaged 4x4 torus an operation that took 0.8 s, 15 times. Another row's sum of
one number waited for all 13 s of it.

**Cause.** A borrower holds back all other data. [The earlier fix](slow-operation-holds-up-other-calls.md) took the links back only when
a single use had run for a second.

**Fix.** Where communicators share the grid, a call with a custom operation borrows nothing. The call root's `go` says so, and the members relay
the same routes through the ports on their way. The plan is the same, and so are the bits. The recovery after a second has gone.
Adding up each rank's uses would not have done: along a chain, every rank can be slow once, one after another.

**Test.** `jobs.HeldOperation.holds_up_no_other_row_though_each_use_is_brief` and `engine.ACustomOperation.LeavesOtherCommunicatorsTheirLinks`
fail without the fix. `GivesTheSameBitsByRelaysAsOverBorrowedLinks` guards the bits, also across a cut.

**Cost.** Such a call is slower even if its operation is quick. In 48 simulated reductions of 16 kB and 2 MB, on 4x4 to 16x16, healthy and damaged, most took
as long as before. The others took 1.2 to 2.5 times as long as in a world that was never split. `go` has a new flag.

An independent tester reran the first case on real processes, and the other row's sum now took under 0.1 s. Custom sums beside built-in ones on damaged grids, under pauses, cuts and kills, kept their bits and
shared no link. Both tests that are said to fail without the fix do so.
