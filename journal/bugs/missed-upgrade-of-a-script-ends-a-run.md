# An upgrade of a script that misses one machine ends a named run

**Found by** an independent check of the operator's tools.

**How it showed.** The command was `sh start.sh`, and one machine had the old script. Each attempt began with it and failed in `join()`, until the run was given up with 1. That also happened once with spares enough for that machine. With `./start.sh` the others wait for it, and say why.

**Cause.** `identity_of()` has a digest of the first word only, while nodes also compare scripts and libraries. Both ends of a link are refused, so healthy neighbours can be blamed as spoilers too, and then none is left out.

**Fix.** A named run's launchers compare `digest_of_scripts()` as part of the build. As among nodes, a script that only one machine has does not count.

**Still open.** A launcher does not see libraries, imported modules, or a program that a script starts. If an upgrade of those misses a machine, attempts still fail in `join()`, until the run is given up (`jobs.ARunBehindAScript.waits_for_a_machine_that_missed_the_upgrade_of_a_library`).

**Test.** `jobs.ARunBehindAScript.waits_for_a_machine_that_missed_its_upgrade`.
