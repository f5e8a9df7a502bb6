# Ranks read different newest checkpoints

**Found by** an independent check of the known limits. Four ranks each opened the newest checkpoint of a live run, read the steps 3, 4, 6 and 7, and the job gave 0.

**Cause.** `StoredCheckpoint` is no collective, so nothing compared the ranks' choices.

**Fix.** A founder's first choice of a run's newest goes into [the ledger of first loads](../decisions/first-loads.md). If it differs from another rank's, the later node ends before its next call can succeed.
Demanding a name in every rank was weighed. It would end the programs that read a stopped run's folder, and nothing on disk proves that a run is stopped.
Later choices and a newcomer's are not compared, since a rank may watch a live run, or look into its own run's folder each time that it starts.

**Cost.** Ranks that mean to read different checkpoints of one run must name them.

**Test.** `jobs.AStoredCheckpoint.is_the_newest_for_all_ranks_alike_or_gives_no_sum`.
