# A death after the last call fails the job, with a spare free

**Open.** `jobs.ADeath.after_the_last_call_is_made_good_by_a_spare` shows it.

It was a known limit, which an independent check showed on the real programs. A rank was killed before it had written its result. A spare
took over, and its `restore()` gave `mismatch`. With checkpoints in memory, the whole run is lost.

A restore needs every rank, and the others are leaving. A fix must make the end a step of the documented loop, whose last call can still give `restore_needed`.
