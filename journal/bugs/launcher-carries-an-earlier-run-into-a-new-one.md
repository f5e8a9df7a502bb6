# A launcher carried an earlier run into a new one

An independent check of the launcher found it. Two of three machines were interrupted, the record was removed and the run was created again. The third still waited, and joined the new run with all that it remembered.
All launchers repeat the progress of `--prepare` and what is known of rank 0's input. So ranks started although `--prepare` had failed, or rank 0 got no input.

**Fix.** A launcher is bound to one run by its first attempt, or by hearing from one that is bound. It exits with 2 once a disk or an offer shows another run in its place (`host/remembered_run.hpp`).
Ending it would not have been enough, since the others may hear it first and pass its last status on. So the status names its run, and launchers of another run take no progress, input, failures or blame from it, and do not found with it.

Binding a launcher to the first run that it hears of lost: one machine with a stale folder would have ended those whose folders are empty.

**Test.** `jobs.ANamedMpiRun.takes_nothing_from_a_launcher_of_an_earlier_run_of_its_name`. **Cost.** That machine's `resume` must be run again.
