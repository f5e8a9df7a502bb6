# A rank is killed for loading what the others are about to reload

**Found by** an independent check of [the comparison of modules by path](module-loaded-by-path-is-not-compared.md).

**How it showed.** Rank 0 wrote a module for each step, and all loaded it by its path after a barrier. A rank died, and the job went back. The newcomer was killed for a different build, though all ranks load the same one before each sum.
With no restart left, the job waited. `b901ad5f` runs that program to its end.

**Cause,** by reading. `ModuleLedger::note_own()` ended a node whose first load differed from the entry. The survivors tell of their reloads only at their next call, which may come later.

**Fix.** A rank is [judged only once all members have made its call](reloaded-module-is-not-compared.md), by when their reloads are known.

**Limit.** It still dies if it finishes a call with data, as in a team of its own, before any other rank has loaded that version and called.

**Test.** `jobs.AGeneratedModule.lets_a_newcomer_in_if_it_changes_at_each_step`, beside its control.

**Since then** the ledger of modules has gone, with its tests: [code is compared once](../decisions/code-is-compared-once.md).
