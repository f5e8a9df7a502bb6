# A move in a run's last save sent all ranks back

No result was wrong. It cost one restore, and failed CI.

**How it showed.** `jobs.ADeathIsReplayed.in_a_named_run_and_in_a_save_to_disk` failed under the sanitizers: 17 of 96 runs, with 32 at a time. It had passed a whole run of CI on an idle machine.

**Cause.** A named run restarts the dead node. If that came back after the last `begin_timestep()`, its rank went home in the `save()` that ends the run, which cannot be replayed.
I had seen that in a benchmark, and had written it down as a limit without asking which tests could meet it.

**Fix.** A `save()` that ends a replayable timestep moves no rank. The next `begin_timestep()` does, if there is one, and sends nobody back. The test is unchanged, and then passed six times running under the sanitizers on a full machine.

**Test.** `jobs.AMoveIsReplayed.so_it_does_not_begin_in_the_save_that_ends_the_run` holds a rank at that moment, and failed without the fix.
