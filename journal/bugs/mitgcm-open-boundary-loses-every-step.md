# With open boundaries, floats or an offline run, each fault lost all steps

**Found by.** An independent check of the launcher.

**How it showed.** Every set was called not whole, and the run began again.

**Cause.** The command demanded a `.meta` for each file, a main pickup, and one tiling for all packages.

**Fix.** The `.meta` that is written last vouches for the set. An earlier set shows which files without one belong to it. Floats' later records are taken away. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.open_boundaries_have_no_meta_and_an_earlier_set_shows_what_they_lack`, and the two after it. `jobs.MitgcmsInputAndFiles.an_offline_run_has_no_main_pickup`.

**Cost.** None.
