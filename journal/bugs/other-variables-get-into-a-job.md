# A machine with other variables got into a job

**How it showed.** An independent check of the launcher gave one machine `INPUT=100`, where the rest had 1. `gridcast run` refused
that at the start. But the machine got in by `resume`, by `--rejoin` and as a standby, and sums were 102 for 3.

**Cause.** Each way in had a check of its own, and only the founders' had the variables. Ranks compared only what differed from their
own launcher's.

**Fix.** The nodes' handshake, which every way in passes, has the launcher's variables too. The launchers' checks of founders,
returning machines, seekers and standbys are now one `Identity` and one `difference()` (`launch/host/identity.hpp`), which serve to refuse
early and to name the variable.

**Options.** In a named run, all machines could refuse, as under `gridcast run`. But systemd never restarts after that, so one odd
machine would end a good run. Only the odd one exits. Ranks could also have compared their whole environment as one digest. But a
greeting has room for only so many names, so a message would have named `INP*` where it now names `INPUT`.

**Tests.** `jobs.AMachineWithOtherVariables.*`.

**Cost.** The launchers' and nodes' messages have changed. A machine that is started by hand needs `--may-differ` to join those that systemd started.
