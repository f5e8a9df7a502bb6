# One broken machine spoils every attempt

**Open.** `jobs.OneBadMachine.that_cannot_start_the_program_is_replaced` shows it.

An independent check of long runs found it. After a power cut, the program could not start on one machine. Spares covered its nodes, and a standby was
free. Every attempt took that machine as a founder and failed, until the run was given up. The same fault in mid-attempt is survived.

By reading, founders and places are chosen by reach and by disks alone. Nothing recalls which machine spoilt the last attempt.

A second case has no test. With 24 kB free in its temporary folder, a machine founds each attempt, cannot write that attempt's notes, and exits. The
systemd unit restarts it just in time to found the next. That depends on the notes' exact size, and on two waits of 10 s that race.
