# A node missed the end of the job, and waited ten minutes

**How it showed.** A rank that was paused and evicted in the job's last collective woke to find all its neighbours gone, and waited
for `isolation-timeout`. In the simulator, so did the nodes behind a link that damaged one packet as the job ended.

**Cause.** The farewell was sent once, on the links that were up, and its sender then ended.

**Fix.** The farewell is now a hello, which needs no session, so it waits in a paused neighbour's connection. It names the process
that it is meant for, and so cannot end a later job. A node repeats it until each neighbour whose link was up has answered or ended,
for at most `suspicion-timeout`. A node that hears it before its ranks have asked to leave gives them `evicted`.

That was enough in the simulator, but not on real processes: a paused neighbour's ring of shared memory is full. So a ring keeps one
of its 64 slots for the last hello of a node that closes.

Nor was it enough where TCP connections were full. The farewell waited at its sender, and was lost once that had ended. So a neighbour
that has not answered is called once more, and gets the farewell, signed, in place of a handshake. Its kernel takes that call while it is paused.

**Test.** `Farewell.*`, which both hung before, and `jobs.LastCollective.*`.
An independent check paused a node in the midst of a last sum of 240 MB, in eight real jobs over TCP and shared memory, and it always heard. But in four of nine whose last call was a halo of 160 MB over TCP, it did not. That was before the last call,
without which `so_it_does_if_its_tcp_connections_are_full` fails.
Two jobs that each joined and left 40 times, with pauses, were never ended by an earlier farewell.
A later check read what a replayed last call can do, at this job or the next, and found nothing. It did not send one.

**Cost.** A hello has a new flag, and the message `Farewell` is gone. Leaving takes one more trip over a link, or
`suspicion-timeout` if a neighbour falls silent just then. The last call is a new kind of opening, and takes up to a second more if a neighbour's
machine is silent. A node whose machine cannot be reached when the job ends, as behind a cut, can still be told nothing, and waits as any minority does.
