# An attempt that nobody joined finishes a named run

**Found by** an independent check of the operator's tools.

**How it showed.** A run was started by `./model | tee log`. After a power cut the program was away, so every script exited with 0. The run was recorded as finished in mid-course, and `resume` started nothing once the program was back. With `exec ./model` it goes on.

**Cause**, as read. `LocalProcesses::ended()` takes a process to have stayed out only if it was joining, or some other has joined. If none has, each exit with 0 counts as a finished rank.

**Fix.** Once a named run has a checkpoint, only a process that has left the job finishes its rank. Any other attempt has failed, and counts towards `--attempts`.
A run with no checkpoint still finishes so, since its program may never call `join()`.

**Test.** `jobs.ARunBehindAScript.is_not_finished_by_an_attempt_that_nobody_joined`.

**Cost.** A script can no longer finish such a run by exiting with 0 in place of its program. `gridcast stop` ends it.
