# An old checkpoint reopens the first teams

**Found by** an independent check of the known limits. A job resumed from a checkpoint of `05d548f0`, whose teams had been regrouped. `reopen()` gave the teams of its set-up, and the job gave 0 with a wrong sum.

**Cause.** That release stored no [names](../decisions/names-on-disk.md), and a record without any also means that none has changed.

**Fix.** A record that has no names and no mark of its `wrap` is from before 0.4.0. The job that claims it stores that its names are unknown, so a later job knows that too.
After a restore of that checkpoint, `reopen()` finds nothing, and the program splits again as the manual says. Closing those communicators was weighed, and would end every program that splits once and keeps the handle.

**Cost.** One more split of each name after an upgrade. A record that is restored on another grid by `any-grid` cannot be dated, and is taken at its word.

**Test.** `jobs.AnEarlierRecord.reopens_no_teams_of_the_runs_beginning`, and the two after it.
The first form forgot that after a job that only restored, since that job writes the same checkpoint again.
