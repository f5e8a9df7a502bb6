# `gridcast check` warned that equal commands differed

**How it showed.** An independent tester saw it in every check on several machines.

**Cause.** The probes' arguments were compared, and they hold the machine's number.

**Fix.** The launchers compare `--load-time` instead.

**Test.** `jobs.CheckOnSeveralMachines.it_does_not_warn_that_equal_commands_differ`.

**Cost.** Machines with different load times are now refused, as with different benchmarks.

**Checked.** An independent tester saw no warning with equal commands, nor with `0.2s` against `200ms`. Different times were refused with 2 on every machine.
