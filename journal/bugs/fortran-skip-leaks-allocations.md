# Skipping the rest of a Fortran batch leaks its allocations

**Found by** a reading of the manual, which gives it as a limit.

**How it showed.** A routine allocated a local variable, and then a call of its batch failed. The variable was never freed. So a model grows with each death that it outlives.

**Cause.** The skip is a jump, which passes over the code that frees local variables.

**Fix.** None yet. Fortran has no unwinding, so the routines would have to return by themselves.

**Test.** `jobs.AFailedFortranBatch.leaks_no_allocation`, a known issue.
