# A machine that was away at the end waited for ever

**How it showed.** It was a known limit, which an independent check showed on the real programs. One machine of four rebooted, and spares finished the run meanwhile. The
others exited with 0. Its `resume` then waited for machines that would not come.

**Cause.** Launchers stay only for those in reach (`launch/host/run_ending.hpp`), and the systemd unit does not restart after 0. The late machine's own disk
says that the run is open, so it cannot tell this from a power cut of the others.

**Fix.** Each machine of the last attempt leaves a messenger, which calls those that were away for up to a day (`launch/named/end_letter.hpp`). The letter counts only for the very run that the late machine's disk has, and not after a later claim.

| option | why not |
| --- | --- |
| Give up after some time alone | A run that was started by hand would no longer outlive a long power cut of the others. |
| Keep `resume` running | Its script would wait for a day for a dead machine. Only under systemd does it stay, since that would kill a messenger. It does not after a stop, for which `gridcast stop` waits. |
| Leave something that listens | It would hold the port of the next command. |

A job of `gridcast run` has no record by which to tell a letter's run from the next, and promises to leave nothing behind. A machine that is cut off at its end still waits for `isolation-timeout`, as after any cut.

**Cost.** One sleeping process on each machine, with a key in its memory, only if a machine was away and the folder is not shared.

**Tests.** `jobs.OneBadMachine.*at_the_end*`. The one of a service only sets systemd's variable.

**What is left.** `jobs.AMachineThatMissedTheEnd.*` are expected to fail. A stop under systemd leaves no messenger. And an empty folder cannot show that a letter is of its own run: the name may have been used again.
