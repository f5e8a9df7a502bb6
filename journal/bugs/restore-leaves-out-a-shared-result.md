# A restore leaves out a shared result

**Found by** an independent check of the known limits. A timestep read the previous sum from a shared result. After one death the job gave 0, with another answer.

**Cause.** No checkpoint held results. The failing call zeroed a survivor's, and a newcomer's was new.

**Fix.** Saves hold them and restores put them back: see [the decision](../decisions/shared-results-in-checkpoints.md), which has the cost.

**Test.** `jobs.ASharedResult.*`: going back, a replay, a request, a disk, and a result that is opened late. Without the fix the sum was 4,447,646 for 21,972,646.
