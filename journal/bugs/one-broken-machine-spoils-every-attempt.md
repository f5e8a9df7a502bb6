# One broken machine spoilt every attempt

**How it showed.** An independent check of long runs found it. After a power cut, the program could not start on one machine. Spares covered its nodes, and a standby was
free. Every attempt took that machine as a founder and failed, until the run was given up. The same fault in mid-attempt was survived.
With 24 kB free in its temporary folder, a machine founded each attempt, could not write that attempt's notes, and exited. The systemd unit restarted it just in time to found the next.

**Cause.** Founders and places were chosen by reach and by disks alone. Nothing recalled which machine had spoilt the last attempt.

**Fix.** Every launcher recalls that, and tells the others (`launch/host/spoilers.hpp`). It would not do for the machine itself to remember, since it may be restarted each time, and lead.
It is no founder if the rest can begin alone, and among standbys it comes last for a minute. A launcher that cannot write its notes now waits, and does not exit.

**Cost.** While a machine stays broken, each start from disk takes one attempt in vain, or two if it crashes.

**Tests.** `jobs.OneBadMachine.that_cannot_start_*` and `that_crashes_as_each_attempt_begins_is_replaced`. A program that hangs before `join()` on one machine has the same rule, and no test.
