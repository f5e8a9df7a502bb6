# A job that had lost half of its nodes began afresh, and exited with 0

**How it showed.** An independent check of the known limits killed two rows of four, under `--restarts` and a short `isolation-timeout`. The survivors heard `isolated`, exited and were
restarted too. The job began at step 0 without a word, and exited with 0, in 3 of 3 runs. With the default timeouts, the death of all nodes did the same. The audit had met this under load,
and had been taught to judge such a job as two.

**Cause.** Restarted nodes may make a second first map, and no process is then left that remembers a save.

**Fix.** A node that confirms or restores a checkpoint leaves a note with its launcher (`runtime/checkpoint_witness.hpp`). If a later first map admits any node of that machine, the job ends with 1 and the
reason, before that node's ranks run. A job with checkpoints on disk goes on from there, as it did. It is ended only if its restore finds none: the first had yet to be written, or the folders are empty.

To allow a run only one first map, as an attempt of a named run has, would have been simpler. But that ends jobs that restore from disk, and programs that keep their own files.
The survivors' copies cannot save the job, since they have no majority to admit anybody with.

**Test.** `jobs.FreshStarts.*`. Four failed without the fix, and two show what must still go on. `tests/model/founders.pml` has the rule, and catches `restarted-job-trusts-its-disks` and
`restore-leaves-no-note`. The audit's excuse is gone.

**Cost.** Such a job now fails, where it computed everything again. So does a script of several programs, if an earlier one had kept checkpoints in memory. There are three new notes in the launcher's folder.
