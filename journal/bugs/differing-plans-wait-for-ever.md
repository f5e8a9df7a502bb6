# Members whose plans differed waited for ever, if they noticed at all

**How it showed.** By reading, in an independent check. The hash by which members compare their plans covered
the map, the algorithm and the packet size, and no lane or route. Where it did differ, the call hung, and a test
expected that. No real job has been seen to make different plans.

**Cause.** A node keeps only its own lanes, so there was little that all had in common. And a child with another
hash was never counted as having called.

**Fix.** The hash now covers every flow on the grid, with its bytes, window and routes. Lanes are covered by a second:
each end of each channel adds a term for the bytes that its lane moves there, and all terms must cancel out at the top
of the call tree. A node that finds a difference tells the next recovery, and the call fails everywhere with
`mismatch`, naming no rank. Later calls go on. Which bytes of the vector a step takes is not compared, only how many: a
step that joins two channels does not know.

**Test.** `Outcome.MembersWhosePlansDifferFailAlike` and `PlanHashes.*`. Every plan that the tests prove must also
pass both checks, so that no sound plan is failed.

An independent check looked for a false failure on 3,000 heavily damaged sites, with reroutings and planners of three different pasts, and found none.
`Bound.LeavesPlansRight...` now compares the hashes too.

**Cost.** One more pass over the flows and the steps when a program is made. The `called` packet carries the second
hash in bits that were unused, and a recovery's report has one more flag.
