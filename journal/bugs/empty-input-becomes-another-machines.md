# An empty input becomes another machine's

**How it showed.** An independent check of the launcher gave rank 0 no input, and killed its machine. The spare's launcher had one, and sums went from 4 to 1004. With a terminal on the first host and idle pipes on the rest, as `ssh` gives, the job hung. `b901ad5f` does neither.

**Cause.** `may_be_the_same` in `launch/input/standard_input.cpp` accepts any input once rank 0's is known to be empty.

**Fix.** A rank 0 that had no input gets `/dev/null` on every machine.

**Test.** `jobs.AnEmptyInput.stays_empty_on_a_machine_that_has_another`.
