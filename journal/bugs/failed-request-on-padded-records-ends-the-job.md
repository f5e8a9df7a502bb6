# A failed request on padded records ends the job

**Found by** an independent check of the rule that a request of an ended life holds nothing up. In Python, a kept request on records with `align=True` refused the next call on that array after the restore, and the survivors ended.

**Cause.** Such arrays travel as copies, so Python makes its own check for overlaps, and that knew nothing of lives.

**Fix.** That check asks the request, and lets go of one whose life has ended. It then writes nothing more to the array.

**Test.** `jobs.AFailedRequestOnPaddedRecords.*`.
