# A reloaded module is not compared

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** A module was edited, and one rank of three called `importlib.reload()`. The sum was 9 for 3.

**Cause.** `ModuleWatch::look()` gives each name once, though the reload is noted.

**Fix.** None yet. The ledger would need versions.

**Test.** `jobs.ComparedModules.a_reload_on_one_rank_gives_no_mixture`, a known issue.
