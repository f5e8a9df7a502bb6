# Skipping the rest of a Fortran batch leaves a lock held

**Found by** an independent check of the bindings.

**How it showed.** A sum in a batch was inside `!$omp critical`, with no parallel region round it. A death failed it, and the job hung after its restore. The manual says that nothing is skipped in an OpenMP region.

**Cause.** The skip is a jump, and the library can see only parallel regions.

**Fix.** None yet. It could skip only where the program allows that.

**Test.** `jobs.AFailedFortranBatch.leaves_no_lock_held`, a known issue. A refusal stands in for the death.
