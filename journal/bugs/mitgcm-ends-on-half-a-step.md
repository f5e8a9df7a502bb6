# A MITgcm run that ended on half a step finished at its first restart

**Found by.** An independent check of sites and inputs.

**How it showed.** The command wrote `nEndIter=730` beside an `endTime` of step 731, and the model stopped with code 0.

**Cause.** Python rounds halves to even, and `NINT` does not.

**Fix.** Rounding is Fortran's. An `endTime` is left as the only end, and each new `data` is read back and compared. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.an_end_on_half_a_step_is_rounded_up`.

**Cost.** None.
