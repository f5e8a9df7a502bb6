# `--fail-fast` ignored ranks that died with their launcher

**How it showed.** An independent tester killed one of three launchers, or interrupted it. The others named the machine, and ran the job to its end without its ranks.

**Cause.** Only the launcher that collects a failed rank acted on the flag.

**Fix.** Any launcher ends the job, with 1, if a machine that still had ranks has been interrupted or replaced. So it does if one has been silent for 15 s, and either its launcher's port is closed
or the map has none of its nodes. A launcher that is only paused ends nothing.

**Tests.** `jobs.FailFastOnSeveralMachines`.

**Cost.** With the flag, a machine that is cut off for 15 s and evicted ends the job too, since a power cut looks the same. If it falls silent and no map can be made without it, the job waits, as for a cut.

An independent tester saw a killed launcher and an interrupted one end the job with 1. A cut of 10 s, a launcher paused for 20 s in the middle of the job, and the loss of one whose ranks had ended did not.
But with the fix as first written, a launcher that was killed while it waited for the others, and never had a rank, ended the job if the last machine came before its command was run again (5 of 5; the job ran before).

**The cure of that.** The run began on the dead launcher's last standing, which was not idle. A standing now has one more field, which says that the ranks were started, and only then does the loss count.
Test: `jobs.FailFastOnSeveralMachines.a_launcher_that_is_lost_before_it_has_any_does_not`.

Another independent tester saw 7 of 7 jobs run whose launcher was killed or interrupted before it had ranks, and 14 of 14 end with 1 where it was killed later, even by its rank's first command.
But with the fix as it then stood, a killed launcher whose command was run again within a second went unnoticed, and the job exited with 0 (9 of 9, and likewise before the cure). After 3 s or more it ended with 1.
