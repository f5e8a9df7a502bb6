# A rank that was killed with its node is taken for the cause

**How it showed.** An independent tester ran four ranks a node under a script that did not `exec` the program. One returned 7, and in 22 of 90 jobs the launcher blamed a healthy rank of that node
and exited with 137. With `exec` that happened in 1 of 90. Under `--restarts`, a finished job whose ranks all ended by `_exit(0)` was run again (2 of 2).

**Cause.** The library kills a dead rank's node with SIGKILL, which the shell turns into the exit code 137. The launcher allowed for the signal, but not for the code.

**Fix.** It treats the two alike: in the order of a node's ends, in deciding on a restart, and for a kill that another task's launcher was asked to strike.
That left 1 of 30, in which the launcher looked between the two ends. So on finding a killed rank, it now waits up to 100 ms for the rest of that node.

**Tests.** `jobs.KilledUnderAWrapper.a_rank_is_not_blamed_for_the_death_of_its_node`, `nor_is_it_if_the_launcher_looks_between_the_two_ends` and `a_job_whose_ranks_all_skip_exit_handlers_is_not_run_again`.

**Cost.** A program that itself exits with 137 is taken to have been killed. The launcher stands still during that wait.

**Still open.** If the failing rank, or its wrapper, takes longer than that to end, the killed rank is named first. The job fails all the same, and both are named.
The tester suggests preferring any other failure on the killed rank's node, as is done between machines. But on one machine failures carry no map's number, so a rank that really was killed first would
then lose the blame to one that failed hours later. That was not tried. `jobs.KilledUnderAWrapper.nor_is_it_if_the_cause_is_slow_to_end` is expected to fail.

**Since mended.** Failures on one machine now carry their map's number too, so any other failure of the killed rank's node under the same map is preferred there as well.
