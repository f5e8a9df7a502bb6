# A healthy member was evicted for failures that it had recovered from

**How it showed.** An independent check killed a node twice in one recovery, and cut one of its two links. It was admitted over the other, whose far end then died.
The cut link healed half a second later, but stayed down, and the node was evicted 7 s after its last death. That was one real job in about 100.
[Another fix](a-node-behind-one-that-keeps-failing-is-evicted.md) hides this scene in the simulator, but not if the second link is cut instead, even half a minute later.

**Cause.** A neighbour that fails twice is shunned until the link to it has been steady for 5 s, and a link that is cut is never steady.
Also, a death that happened behind the cut was seen only at the heal, and counted as a fresh one.

**Fix.** A hello lifts the shun if its process has been known for 5 s and tells of no recent stalls. And when a map admits a neighbour whose hellos are not coming,
its earlier deaths are forgotten.

**Test.** `RecurringFaults.AMemberDoesNotAnswerFor*`. Two failed before, and the one of a death that is noticed late failed with only the first half of the fix.
The check's real job held in one more run, which shows little, since it had failed only now and then. The same 3 of 300 fresh recurring schedules waited over 40 s with and without the fix, one for 91 s, all with members that keep pausing.

**Cost.** A node that keeps dying, and is admitted while one of its links is cut, must die once more before that link's other end shuns it. No format changes.
