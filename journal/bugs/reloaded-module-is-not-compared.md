# A reloaded module is not compared

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** A module was edited, and one rank of three called `importlib.reload()`. The sum was 9 for 3.

**Cause.** The ledger hears of the reload, but cannot tell a rank that is about to reload from one that never will.

**Fix.** None yet. Each call would have to carry the versions of its ranks.

**Test.** `jobs.ComparedModules.a_reload_on_one_rank_gives_no_mixture`, a known issue.
