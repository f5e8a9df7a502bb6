# Notes between groups and groups on one line were misread

**Found by.** An independent check of sites and inputs.

**How it showed.** After one death the run ended at a step from a note, or at step 0.

**Cause.** Patterns searched the whole file, and put new settings on the line after the group's name.

**Fix.** A tokenizer reads the groups in the model's order, outside strings and comments. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.data_is_read_as_fortran_reads_it`.

**Cost.** What Fortran could not read is now refused, with its line.
