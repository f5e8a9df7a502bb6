# Inner calls keep the number of a batch that moves back

**Found by** an independent check of [the fix for dropped batches](dropped-batch-keeps-a-skipped-number.md).

**How it showed.** A batch of the world had failed, and rank 5 of 2x3 died. Rank 0 skipped the world's sum that told of that, in a duplicate's batch, and then dropped a batch of the world.
Its row's sum then succeeded with 12000: its own 10000, and the others' 1000 of the batch before. The job then hung. `b901ad5f` gives that sum too.
The steps `5 ocean:world:0 world:ocean:0 ocean:row:` of the test's program hang with no earlier failure.

**Cause,** by reading. The others' batch is given the failure that they are owed, and moves back by one as it ends (`CommState::finish()`). Its inner calls have by then borne the number of the next batch.

**Fix.** [No number moves any more](../decisions/inner-calls.md).

**Test.** `jobs.SkipsAroundADeath.sums_are_right_after_a_death`, beside two controls.
