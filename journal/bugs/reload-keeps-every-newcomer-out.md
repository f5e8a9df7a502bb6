# A reload keeps every newcomer out

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** All ranks reloaded a rewritten module. A restarted rank, with the very same code, was killed as a different build, and the others waited. Before late modules were compared, this job finished.

**Cause.** The ledger keeps a name's first version for good.

**Fix.** A rank tells of a reload that changes a module, and the latest reload replaces the entry. Ranks reload one after another, so they are [compared only in a call](reloaded-module-is-not-compared.md).

**Test.** `jobs.ComparedModules.a_newcomer_may_have_what_all_have_reloaded`.

**Since then** the ledger of modules has gone, with its tests: [code is compared once](../decisions/code-is-compared-once.md).
