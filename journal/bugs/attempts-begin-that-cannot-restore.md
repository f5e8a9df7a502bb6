# Attempts begin that cannot restore

**Open.** Both tests of `jobs.BothKeepersOfARankAreAway` show it.

The audit met the refusal, and `7822cb47` excused it. An independent check of the known limits then found where it leads. Two neighbouring machines of
seven rebooted. Each attempt began without them, and its restore was refused. Once `--attempts` were used up, the run waited. When the two were back, the
other five exited with 1, and did not try again.

By reading, `AttemptGathering::try_to_found()` asks for a majority of the disks and for enough nodes, but not for every rank's part. Attempts that
lacked machines count as in vain, and `seek()` only puts its verdict off until all have read their disks.
