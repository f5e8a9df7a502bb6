# A machine with an unrecorded finish ignores the messenger

**Found by** an independent check of the operator's tools.

**How it showed.** A machine was out of reach as its rank, the last, exited. The others finished in a new attempt, and left messengers. Back in reach, it still waited for disks to record its own finish. One that is cut off earlier hears of the end, and exits with 0.

**Cause**, as read. Only a launcher that seeks an attempt looks at `heard_end`. `NamedAttempt::record_finish()` does not.

**Fix.** A letter of this run's end overtakes an unrecorded finish, as a later attempt does. The launcher then seeks again, and records what the letter says.

**Test.** `jobs.TheFinishOfANamedRun.reaches_a_machine_that_was_away_as_its_rank_exited`.
