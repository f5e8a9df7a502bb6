# A module that is loaded by its path is not compared

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** Ranks loaded two versions by `spec_from_file_location()` after `join()`. The sum was 9 for 3.

**Cause.** No finder sees such a load.

**Fix.** `modules.py` wraps `SourceFileLoader.get_code`, and notes such a module by its path. So a newcomer with an edit is refused (`jobs.AModuleLoadedAfterJoin.*`).

A second load on one rank is [a reload](reloaded-module-is-not-compared.md).

**Test.** `jobs.ComparedModules.a_module_loaded_by_its_path_gives_no_mixture`.

**Since then** the ledger of modules has gone, with its tests: [code is compared once](../decisions/code-is-compared-once.md).
