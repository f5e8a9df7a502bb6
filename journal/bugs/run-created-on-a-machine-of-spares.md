# A run that is created on a small machine of spares never runs

**Open.** `jobs.OperatingANamedRun.it_is_created_on_a_small_machine_of_spares` shows it.

An independent check of the operator's tools found it. With `--grid 4x2 --spares 2` on three hosts, and `create` on the last, every attempt's restore
was refused.

By reading, only ranks read the first record, and `choose_founders()` can give that machine ranks only if its spares can replace a whole other
machine.
