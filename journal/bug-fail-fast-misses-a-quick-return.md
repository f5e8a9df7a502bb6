# `--fail-fast` missed ranks whose launcher was run again at once

**How it showed.** An independent tester killed one of three launchers, and ran its command again within a second, as a service manager does. The job went on, and exited with 0 (6 of 6). After 3 s it ended with 1.

**Cause.** [The check for lost machines](bug-fail-fast-ignores-a-lost-machine.md) waits for a short silence. The new launcher's standing replaced the old one's before that.

**Fix.** A launcher remembers which launcher of each machine had ranks, and counts another in its place as their loss.

**Test.** `jobs.FailFastOnSeveralMachines.so_they_do_if_its_command_is_run_again_at_once`. Without the fix the job never ends.

**Cost.** None.
