# A module that is loaded by its path is not compared

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** Ranks loaded two versions by `spec_from_file_location()` after `join()`. The sum was 9 for 3.

**Cause.** No finder sees such a load.

**Fix.** None yet. An audit hook could see it.

**Test.** `jobs.ComparedModules.a_module_loaded_by_its_path_gives_no_mixture`, a known issue.
