# A run on one machine forgets its input

An independent check of the launcher found it by reading.

**How it showed.** A named run began with a file as standard input. After a power cut it was resumed with none, and its sum went from 1003 to 3. The manual says that every `resume` needs the same.

**Cause.** `InputGiver` keeps a mark only if the run has several machines.

**Fix.** Every named run keeps the mark. Its writing begins as rank 0 starts, and not a tick later.

**Test.** `jobs.AfterAPowerCut.a_run_on_one_machine_does_not_go_on_without_its_input`, beside its control.
