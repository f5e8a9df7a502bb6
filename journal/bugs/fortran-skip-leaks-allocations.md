# Skipping the rest of a Fortran batch leaks its allocations

**Found by** a reading of the manual, which gives it as a limit.

**How it showed.** A routine allocated a local variable, and then a call of its batch failed. The variable was never freed. So a model grows with each death that it outlives.

**Cause.** The skip is a jump, which passes over the code that frees local variables.

**Fix.** None is possible while the routines are skipped: only their own code knows what to free and finalise, and gfortran emits no way to run it but a return.
To drop the skip would bring back [a model that computes with a failed sum](fortran-batch-computes-with-a-failed-sum.md), which is worse. A program that prefers to return by itself can already:
by `begin_batch()` and `end_batch()`, or by giving its calls an `outcome`.

**Test.** `jobs.AFailedFortranBatch.leaks_no_allocation`, a known issue.
