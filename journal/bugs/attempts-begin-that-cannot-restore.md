# Attempts begin that cannot restore

The audit met the refusal, and `7822cb47` excused it. An independent check of the known limits then found where it leads. Two neighbouring machines of
seven rebooted. Each attempt began without them, and its restore was refused. Once `--attempts` were used up, the run waited. When the two were back, the
other five exited with 1, and did not try again.

**Cause.** At the time, `AttemptGathering::try_to_found()` asks for a majority of the disks and for enough nodes, but not for every rank's part. Attempts that
lacked machines count as in vain, and `seek()` only puts its verdict off until all have read their disks.

**Fix.** The leader offers an attempt only if `judge_disks()` finds every part, and otherwise names the machines that are away. That was not enough to drop the audit's excuse:
the two may also die under a live attempt, whose spares then restore from disk. So a named run's restore that is refused after ranks have died or moved ends the attempt, and does not return.
And a run is given up only after an attempt that every machine could have been in.

**Tests.** `jobs.BothKeepersOfARankAreAway.*`, `jobs.BothFilesOfAPart.*` and `storage.DiskVerdict.*`.
