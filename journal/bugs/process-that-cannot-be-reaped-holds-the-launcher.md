# A process that could not be reaped held its launcher for ever

**Found by** an independent reading of the code beside wait(2).

**How it showed.** A process in a write to a hung disk outlives SIGKILL, and its parent does not hear of one whose tracer never waits. The launcher waited for it after a stop, and so did the other machines.

**Fix.** Once the job is ending, such a process is left behind 15 s after its SIGKILL. It runs no code again. If it still holds its port, a named run counts the machine as away. A restart within a job still waits for it.

**Test.** `jobs.ARankThatCannotBeReaped.does_not_hold_up_a_stop`, which uses a tracer.
