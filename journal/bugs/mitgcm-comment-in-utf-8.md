# A comment in UTF-8 brought a setting of MITgcm to life

**Found by.** An independent check of the launcher.

**How it showed.** After one death the run ended at step 50 for 100.

**Cause.** `splitlines()` splits at the byte 0x85.

**Fix.** Lines end at a newline only, and an edit changes no byte but those of its own assignments. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.data_is_read_as_fortran_reads_it`.

**Cost.** None.
