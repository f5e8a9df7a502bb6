# The test of takeovers on real processes could see none

**How it showed.** `RealProcesses.KeepEveryPromiseThroughTakeovers` failed once under the address sanitizer, at a load of 90. Its history broke no promise, but no rank had moved. The history was not kept.

**Likely cause.** Its 16 faults and one spare give two chances, and both victims are soon restarted. A node that is back before a spare has its ranks keeps them, as it should.
Eight runs on 16 cores each had both takeovers. With two runs to a core, 7 of 12 lost the first: one map lacked two nodes, so the spare waited, and both returned. None lost the second too, so that half is inferred.

**A first change, undone.** If no rank had moved once the faults were over, the tester killed one more holder for good. A slow or missed takeover under the random faults then passed.

**Change.** The seed, the faults and the assertions stand, and the takeover must come from those faults. While there has been none, the restart of a lone dead holder waits for one, unless a pause was under way at its death.
After 6 s that is a complaint. A run in which the first chance is taken has the old timing throughout.

**Test.** `RealProcesses.HaveASpareTakeOverFromAHolderThatIsKilled` has one such kill.
