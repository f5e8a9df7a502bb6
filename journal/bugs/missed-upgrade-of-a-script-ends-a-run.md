# An upgrade of a script that misses one machine ends a named run

**Found by** an independent check of the operator's tools.

**How it showed.** The command was `sh start.sh`, and one machine had the old script. Each attempt began with it and failed in `join()`, until the run was given up with 1. That also happened once with spares enough for that machine. With `./start.sh` the others wait for it, and say why.

**Cause.** `identity_of()` has a digest of the first word only, while nodes also compare scripts and libraries. Both ends of a link are refused, so healthy neighbours can be blamed as spoilers too, and then none is left out.

**Fix.** A named run's launchers compare `digest_of_scripts()` as part of the build. As among nodes, a script that only one machine has does not count.

**Libraries and modules.** A launcher does not see those, or a program that a script starts. So each node notes its digests as it joins, and after an attempt with no first map the launchers compare them too (`bootstrap/loaded_code.hpp`).
That costs one attempt. A launcher cannot make such a digest again, so it forgets it once any of the files changes. It also does after an hour, since a wrapper may copy them from elsewhere, and each hour then costs an attempt.

**Tests.** `jobs.ARunBehindAScript.*`.
