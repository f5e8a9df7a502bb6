# A newcomer's edited module kills the survivors

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** All ranks imported a module after `join()`, and computed. It was edited, and one rank killed. The newcomer imported it and called first. Both survivors were killed, and the job and its checkpoint were lost. With no edit it finishes.

**Cause.** `ModuleWatch::look()` dates and announces a module at the rank's next call. So the first to call stands, and not the first to load.

**Fix.** A Python module is dated as it is imported, and the earlier import stands, whoever calls first. A newcomer never overrules an entry that it found.

**Still open** where the survivors have made no call since their load, and either it is a library, which is dated at the next call, or the newcomer's clock is behind by more than the time between the loads.

**Test.** `jobs.ComparedModules.a_newcomer_with_an_edit_kills_no_survivor`.

**Since then** the ledger of modules has gone, with its tests: [code is compared once](../decisions/code-is-compared-once.md).
