# A launcher dies before it has said that it began

**How it showed.** `FailFastOnSeveralMachines.ranks_that_die_with_their_launcher_end_the_job` waited for ever, once in two runs of all tests. With 60 copies at once it failed in 9, and on `05d548f0` in none.

**Cause.** The launcher used to gather and then supervise in one tick, which told the others that it had begun. The host's state machine does one or the other, so that word went out a tick later.
Its ranks could join within those 50 ms. If it was then killed, the others took it for a machine that had never had ranks, and `--fail-fast` ended nothing.

**Fix.** Entering the state `running` changes the status at once. None of 180 copies then failed. The launchers' simulator could not have found it, since it has no `--fail-fast`.
