# A node that died while it was being admitted counted as silent

**How it showed.** A test that fails each allocation of `rejoin()` in turn stalled. The leader had died after it
answered the survey, and the others waited the whole suspicion timeout for it. With `evict-silent` off that is for ever.

**Cause.** The proposal that admitted it had been accepted, so it was decided after the death. A node forgets that a
neighbour is gone when a map admits it, since that news is usually of an earlier process. The connector reports a death
only once.

**Fix.** After a new map, the connector calls once more on each neighbour that it has lately found gone. A fresh refusal
is reported again. The simulator's driver does not do this.

**Test.** `jobs.DeathInAdmission.is_not_taken_for_silence`, which hangs without the fix, and
`jobs.FailingAllocations.in_rejoin_and_reopen`.

**Cost.** One more refused connection for each death.
