# A rank that was killed with its node is taken for the cause

**How it showed.** An independent tester ran four ranks a node under a script that did not `exec` the program. One returned 7, and in 22 of 90 jobs the launcher blamed a healthy rank of that node
and exited with 137. With `exec` that happened in 1 of 90. Under `--restarts`, a finished job whose ranks all ended by `_exit(0)` was run again (2 of 2).

**Cause.** The library kills a dead rank's node with SIGKILL, which the shell turns into the exit code 137. The launcher allowed for the signal, but not for the code.

**Fix.** It treats the two alike: in the order of a node's ends, in deciding on a restart, and for a kill that another task's launcher was asked to strike.

**Tests.** `jobs.KilledUnderAWrapper.a_rank_is_not_blamed_for_the_death_of_its_node` and `a_job_whose_ranks_all_skip_exit_handlers_is_not_run_again`.

**Cost.** A program that itself exits with 137 is taken to have been killed.

**Still open.** The launcher puts in order only the ends that it finds together, and it looks every 50 ms. If it looks between the two, the killed rank is named first. The job fails all the same, and both are named.
The tester suggests preferring any other failure on the killed rank's node, as is done between machines. But on one machine failures carry no map's number, so a rank that really was killed first would
then lose the blame to one that failed hours later. That was not tried. `jobs.KilledUnderAWrapper.nor_is_it_if_the_cause_is_slow_to_end` is expected to fail.
