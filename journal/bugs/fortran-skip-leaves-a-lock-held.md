# Skipping the rest of a Fortran batch leaves a lock held

**Found by** an independent check of the bindings.

**How it showed.** A sum in a batch was inside `!$omp critical`, with no parallel region round it. A death failed it, and the job hung after its restore. The manual says that nothing is skipped in an OpenMP region.

**Cause.** The skip is a jump, and the library can see only parallel regions.

**Fix.** The module's archive stands between the program and libgomp's calls for critical regions and `omp_set_lock`. A skip releases those that were taken inside the batch, and no others.

Not to skip there would let the model compute with a sum that it never got. Other libraries' locks are not seen.

At first neither were nestable locks, `omp_test_lock`, or anything under flang, though the manual allowed all of OpenMP's. An independent check of the clients hung a job with a nestable lock, and with flang's `critical`.
They are all watched now, and a nestable lock is released as often as it was taken inside. Each costs one more call.

**Test.** `jobs.AFailedFortranBatch.leaves_no_lock_held`. A refusal stands in for the death.
