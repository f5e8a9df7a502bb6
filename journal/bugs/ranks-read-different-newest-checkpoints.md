# Ranks read different newest checkpoints

**Found by** an independent check of the known limits. Four ranks each opened the newest checkpoint of a live run, read the steps 3, 4, 6 and 7, and the job gave 0.

**Cause.** `StoredCheckpoint` is no collective, so nothing compared the ranks' choices.

**Fix.** A founder's first choice of a run's newest goes into [the ledger of first loads](../decisions/first-loads.md). If it differs from another rank's, the later node ends before its next call can succeed.
Demanding a name in every rank was weighed. It would end the programs that read a stopped run's folder, and nothing on disk proves that a run is stopped.
A rank's later choices are not compared, since it may watch a live run. Nor is a newcomer's in its own job's folders, which always have a newer one.

An independent check found two faults in the first form. It spared every newcomer, so a spare read a later step of another run: 48 for 24. And it went by the run's name, so it ended a job that read ensemble members
which were copies of one spin-up. Choices now go by their folders, and by the run only where a folder is one disk's share.

**Cost.** A job whose ranks read the newest of a live run cannot replace a rank. They must name a checkpoint.

**Test.** `jobs.TheNewestCheckpoint.*`.
