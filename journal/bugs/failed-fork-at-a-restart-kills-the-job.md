# One failed `fork()` at a restart killed the whole job

**How it showed.** An independent tester killed a rank while other processes filled `ulimit -u`. With `--restarts 1` the launcher exited with 1, and killed every healthy rank. Without it they finished.

**Cause.** The exception was caught only in `main`.

**Fix.** The node's other new processes are ended, and the restart is tried again each second. Once a rank has finished, or after `start-timeout`, the launcher gives up, and the death is a failure of the job.

**Tests.** `jobs.RestartsThatCannotFork`.

**Cost.** A launcher with nothing else to run stays for up to `start-timeout`. A process that is created, and then cannot start its threads, still uses up a restart.

An independent tester filled `ulimit -u` again, and the survivors finished 3 times of 3. The node came back in time once, and otherwise the job had the code of its death.
