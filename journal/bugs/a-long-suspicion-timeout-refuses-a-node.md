# A long suspicion timeout had a node refused

**How it showed.** It was found by reading, and then seen in the simulator. A restarted node with one cut link was refused if
`suspicion-timeout` was over four times `start-timeout`. With an undeclared cut, a whole job was if it was merely longer.

**Cause.** A new process waits for its links to come up, for a time that only `suspicion-timeout` set.

**Fix.** That wait is at most a quarter of `start-timeout`, or half for the first map.

**Test.** `Admission.*`. Both failed before.
An independent check read the change, and found nothing.

**Cost.** None with the default timeouts.
