# A newcomer's edited module kills the survivors

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** All ranks imported a module after `join()`, and computed. It was edited, and one rank killed. The newcomer imported it and called first. Both survivors were killed, and the job and its checkpoint were lost. With no edit it finishes.

**Cause.** `ModuleWatch::look()` dates and announces a module at the rank's next call. So the first to call stands, and not the first to load.

**Fix.** None yet. A module could be dated as it is loaded, and `note_own()` go by that date.

**Test.** `jobs.ComparedModules.a_newcomer_with_an_edit_kills_no_survivor`, a known issue.
