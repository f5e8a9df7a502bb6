# A launcher missed an earlier library if its job ended at once, or it came second

**How it showed.** An independent tester of [the check of versions](launcher-blind-to-another-version.md) saw such jobs end with 0 and no word (2 of 2 each).

**Cause.** The launcher left itself an order to stop, which it reads at its next tick. If all ranks had ended, there was none. And it knew an earlier library by the lack of a note, which the first program of a chain had already left.

**Fix.** It takes its order at once. The note that says that a rank has joined has a new name, so the old name shows an earlier library whenever it appears, beside whatever other ranks.

**Tests.** `GridcastRun.FailsSuchAJobThoughItEndsAtOnce` and `GridcastRun.EndsSuchAJobThoughAProgramOfThisVersionCameFirst` fail without the fix. With a real earlier library, both cases now end with 2.

**Cost.** The notes' format has changed, so their version is now 2. The launcher looks for one more file at each tick.
