# An upgrade of a script that misses one machine ends a named run

**Found by** an independent check of the operator's tools.

**How it showed.** The command was `sh start.sh`, and one machine had the old script. Each attempt began with it and failed in `join()`, until the run was given up with 1. That also happened once with spares enough for that machine. With `./start.sh` the others wait for it, and say why.

**Cause**, as read. `identity_of()` has a digest of the first word only, while nodes also compare scripts and libraries. Both ends of a link are refused, so healthy neighbours can be blamed as spoilers too, and then none is left out.

**Fix.** None yet. Launchers could compare `digest_of_scripts()` too. That leaves libraries, and a program inside a wrapper.

**Test.** `jobs.ARunBehindAScript.waits_for_a_machine_that_missed_its_upgrade`, which is expected to fail.
