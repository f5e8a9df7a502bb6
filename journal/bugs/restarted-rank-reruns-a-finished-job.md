# One restarted rank had a finished job run again

**How it showed.** An independent tester's ranks all ended with `_exit(0)`, under `--restarts`. The last was killed before it could, and was restarted. All the others were then restarted too, and did the job again.

**Cause.** Such ranks are [restarted once they are missed](death-with-zero-stops-restarts.md). A node that only waited to join counted as missing them.

**Fix.** Only a member can miss a node. That left the restarted one to wait out `start-timeout`, so the [check for a stranded job](../decisions/stranded-jobs.md) now also ends one that has had a map, if no node that is left holds one, and they are too few to make a first one. The job ends within seconds, with the killed rank's code.

**Test.** `jobs.Restarts.nor_is_it_if_its_last_rank_is_killed_and_restarted`. Without the first part the job begins twice, and without the second it does not end.

**Cost.** None.

**Checked.** An independent tester reran the case, and the job ran once. Jobs whose ranks were all killed still began afresh, though one rank or one launcher was 5 s late. The tests' helper `far_apart` only gained a parameter, so they are as strict as before.
