# What a launcher said before it gave up outlived it, and a script's jobs mixed

**How it showed.** An independent tester found two things, with no faults.

1. One machine ran out of patience and said that nothing was started. When the last machine came, the others started their ranks without it.
2. Each machine ran a script whose first command was rightly refused, for a wrong grid. The next, a sound one, was refused too on some machines (10 of 12 scripts).
   Those went on to their third, which ran as one job with the others' second, with only a warning that the arguments differed. A sum of two jobs' inputs succeeded in 6 of 16 scripts.

**Cause.** Until a run has its number, launchers cannot tell one command from the next. One that gave up did not say so. And one that was refused passed on all machines' standings
for up to 2 s more, by which time the next command had started elsewhere.

**Fix.** One that gives up says that it has left, as an interrupted one does. One that ends without a run, after meeting others, says its farewell, falls silent, and exits only after 4 s.
By then the others have fallen silent too. Tasks of `mpirun` or Slurm do not stay, since their starter waits for all of them.

**Tests.** `jobs.CommandsThatStartedNothing.a_launcher_that_gave_up_is_waited_for` and `a_refused_command_is_not_heard_by_the_next`.

**Cost.** Such a command takes 4 s longer. If the first task alone is interrupted while they gather, the others remind of it, but give up without a last line.

**Still open.** Nothing tells a script's commands apart but time, since programs may differ between machines. A launcher that is held up for seconds just as the others refuse can still meet their next command,
as can one whose patience outlasts theirs. docs/cluster.md says to end a script at a command that fails.
A launcher cannot tell that from the same command, run again where it had given up. `one_that_waits_longer_does_not_run_with_the_others_next_command` is expected to fail.

**Closed.** A process now [founds a run or names one](../decisions/runs-never-mix.md), which replaces the rules above.
