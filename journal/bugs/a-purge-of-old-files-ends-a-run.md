# A purge of old files ended a run that saved all the time

**Found by** an independent check of what computing centres do to a job.

**How it showed.** Files that had lain untouched were removed. The run ended, `resume` found no record of it, and `create --from-checkpoint` found no run, though its checkpoint was whole.

**Cause.** The disk's name and the run's are written once, and the claim and a named run's record once in each attempt.

**Fix.** Each record touches those files. A named run's launcher does so every 5 s too, for machines that have only spares. A folder that has lost the run's name or its claim
takes them from its newest record. So after such a purge, `create --from-checkpoint` and then `resume --lost-disks` go on.

A run that waits or is stopped touches nothing. Its parts would be purged too, and to keep them young would be to dodge the site's rule.

**Tests.** `APurgeOfOldFiles` in `tests/jobs/disks/run_folders_test.py`, and `AFolder.*` in `tests/storage`.

**Cost.** For each record, a rank lists the folder once more and asks the times of about six files, in the background. It sets only those that are not of this second.
