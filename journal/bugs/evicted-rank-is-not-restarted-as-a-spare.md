# An evicted rank is not restarted as a spare

**Found by** a test of replaced processes, which hung once under load. In 28 of 40 further runs, the woken process exited with 1 and was never restarted.

**Cause.** A rank now hears pending notices before a call. Once one has told of its eviction, the call fails without reaching the node. But the note that tells the launcher of a lost rank was left only for the node's own answer.

**Fix.** Either notice leaves it.

**Test.** `jobs.AReplacedProcess.that_hears_of_its_eviction_between_calls_comes_back_as_a_spare`.
