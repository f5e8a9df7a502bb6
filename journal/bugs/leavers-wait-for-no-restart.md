# Ranks that leave wait for no restart

**Found by** an independent check of the clients.

**How it showed.** In a job with `--restarts` and checkpoints in memory, a rank was killed after the last save. It was restarted at once, but "did not come back in time", and the job exited with 137, in 7 of 8 runs. With spares, all 8 finished.

**Cause.** By reading, `Session::offer_to_leave()` offers again in an era that lacks a rank. So the job ends before the restarted node is admitted.

**Not fixed.** No fix has been tried. The ranks would have to know that a restart is coming.

**Test.** `jobs.ADeathAfterTheLastSave.is_made_good_by_a_restart`, a known issue, beside its control.
