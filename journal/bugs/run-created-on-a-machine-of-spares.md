# A run that is created on a small machine of spares never runs

An independent check of the operator's tools found it. With `--grid 4x2 --spares 2` on three hosts, and `create` on the last, every attempt's restore
was refused.

**Cause.** At the time, only ranks read the first record, and `choose_founders()` can give that machine ranks only if its spares can replace a whole other
machine.

**Fix.** The verdict seats a rank at a disk with the newest record, and the first map can move a single node's ranks. See [the decision](../decisions/disks-belong-to-machines.md).

**Tests.** `jobs.OperatingANamedRun.it_is_created_on_a_small_machine_of_spares`.
