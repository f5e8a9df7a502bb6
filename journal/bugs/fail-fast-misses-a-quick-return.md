# `--fail-fast` missed ranks whose launcher was run again at once

**How it showed.** An independent tester killed one of three launchers, and ran its command again within a second, as a service manager does. The job went on, and exited with 0 (6 of 6). After 3 s it ended with 1.

**Cause.** [The check for lost machines](fail-fast-ignores-a-lost-machine.md) waits for a short silence. The new launcher's standing replaced the old one's before that.

**Fix.** A launcher remembers which launcher of each machine had ranks, and counts another in its place as their loss.

**Test.** `jobs.FailFastOnSeveralMachines.so_they_do_if_its_command_is_run_again_at_once`. Without the fix the job never ends.

**Cost.** None.

An independent tester reran the first case, and the job now ended with 1. So did 30 jobs of 2, 3 and 5 launchers, in which one or two were killed or interrupted and run again within 3 s: just after the start, twice
in a row, at the last call, or while the others were paused. In 20 jobs that should go on, none was ended: among them a launcher was replaced before the start or after its rank had exited, was paused,
or had its command run again while it lived. A command that comes too late to be let in waits for a new job, as it did before.

A second independent tester found the same bug with the ocean, on machines that were network namespaces. With the fix, that script's jobs end with 1 on all three, whether the command is run again after 0.3 s or after 4 s.
