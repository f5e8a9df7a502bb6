# Whole restart files were thrown away

**Found by.** An independent check of the launcher.

**How it showed.** A run went back to its first step after a failure of `ncdump`, with netCDF-4 and `LcycleRST`, or in a copied folder.

**Cause.** A failure to read counted as not whole. No netCDF-4 record that could be overwritten was trusted. Files' times were trusted after a copy.

**Fix.** A failure to read is an error. The history shows which netCDF-4 record is whole. Times count only while the record's own file still has the time that it was given. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.RomssInputAndFiles.a_failure_of_ncdump_is_an_error_and_costs_no_step`, the two after it, and `jobs.MitgcmsInputAndFiles.a_copy_of_the_folder_without_its_times_goes_on`.

**Cost.** A restart file that netCDF cannot open stops the run until a person removes it. So does a large netCDF-4 one with `LcycleRST` and no history.
