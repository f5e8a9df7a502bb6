# A crash after the model gives 0

**Found by** an independent check of the known limits. In `./model && ./plot`, `plot` crashed on every rank, and the job gave 0.

**Cause.** No death after `finish()` fails a job. A shell passes its program's death on as a code over 128, so every such code was excused.

**Fix.** A process that has finished leaves a note as it exits by itself. If its script fails after that, in any way, the job fails. The first try used `atexit()`, which does nothing inside the library.
The second left the note before the program's exit handlers, and an independent check showed that a kill in those then failed the job. The library's destructor now leaves it.

**What is left.** A model that ends by `_exit()` leaves no note. A model that is killed after `finish()` is still excused, though its script then skips `plot`.

**Test.** `jobs.Finishing.a_crash_of_a_scripts_next_command_fails_the_job`, which failed without the fix, and `a_death_after_the_commit_is_excused_in_a_script_too`.
