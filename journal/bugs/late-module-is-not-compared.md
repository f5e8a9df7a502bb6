# A module that was loaded after `join()` was not compared

**Found by** a search for what [the comparison of builds](two-builds-run-as-one-job.md) leaves out.

**How it showed.** A program imported its physics after `join()`. The file was edited, and a rank killed. Sums went from 3 to 9.

**Cause.** Builds were compared only as two nodes met.

**Fix.** Before each call, a rank tells its node of the libraries and Python modules that it has loaded since the last. Nodes flood
those entries, and a node whose rank has another version than the first dies (`membership/module_ledger.hpp`).

| option | verdict |
| --- | --- |
| Refuse a file that is newer than the attempt | It refuses code that a program generates, and needs the clock of a file server. |
| Put the modules into each call's signature | Ranks of a right program load different ones. |
| Keep the list in the launcher | Ranks that are started by hand have none. |
| Give the present list in each handshake | A spare has met its neighbours long before it loads anything. |

**Not covered.** A library that is closed again before the next call, and Python code that no `import` finds, as by `exec` or
`runpy`. Of two members that load two versions at the same moment, one dies as soon as the flood reaches it. That
runs beside the call's first wave, but the commit does not wait for it.

**Cost.** Each call asks the loader for its count of loads. Each module's name crosses each link about twice, and again if that comes up anew.
Ranks that load different code under one name on purpose now need `--programs-differ`.

**Tests.** `jobs.AModuleLoadedAfterJoin.*`, and `jobs.AfterARebuild.a_module_that_is_imported_late_gets_into_the_next_attempt_only`.

**Since then** the ledger of modules has gone, with its tests: [code is compared once](../decisions/code-is-compared-once.md).
