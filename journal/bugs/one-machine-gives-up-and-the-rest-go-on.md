# One machine gave a run up, and the rest tried for ever

An independent check of the launcher found it. With spares, one rank failed before `MPI_Init` wherever it ran. Its machine was left out of the second attempt, counted that attempt as failed too, and exited with 1.
The others owed a last try to the machine that was now away, and so never gave up.

**Fix.** A machine gives up only if the newest attempt was its own. An attempt that may be the last leaves no machine out, so all hear of its end. With `--prepare` that is the one whose command may find the last lack of gain.

The check also blamed idle spares, which pass for machines on which the program starts. That stays: it lets a run move off its only machine with ranks, if the program cannot start there.

**Tests.** Two of `jobs.TheStartOfAnMpiRun`. **Cost.** A machine on which the program cannot start spoils the last attempt too.
