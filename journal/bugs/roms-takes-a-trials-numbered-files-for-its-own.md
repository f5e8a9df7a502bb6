# ROMS takes a trial's numbered files for its own

**Found by** an independent check of the commands for `--prepare`. With an analytical start, an earlier run's history showed a half-written netCDF-4 restart record to be whole, in 5 of 12 aimed kills, and one of its files was deleted.
With an initial file, the same files were ignored even after the model had written them again, so one death ended the run.

**Cause.** Numbered files were noted only after an initial file had been read. And a noted file never counted as this run's.

**Fix.** Numbered files that the run would write again are refused before the first step, whatever the start. Others are noted, and left alone.

**Cost.** A trial's histories must be moved away, as its restart file must.

**Test.** `an_earlier_runs_numbered_files_never_pass_for_this_runs`, which failed without the fix.
