# A late first host ends a job that reads nothing

An independent check of the launcher found it by reading.

**How it showed.** Launchers had idle pipes as standard input, and began without the first host. That came with no input, and took a lost machine's place. The job ended with 1, though its program never reads. `b901ad5f` went on. A named run loses an attempt.

**Cause.** `InputGiver::end_the_wait()` stops the job without knowing whether rank 0 has tried to read.

**Fix.** Once the input is known to be empty, a pipe on which nothing has come counts as ended. So a read of it returns, and nothing is stopped.

**Test.** `jobs.AFirstHostThatComesLate.takes_a_place_beside_machines_with_idle_pipes`, beside its control.
