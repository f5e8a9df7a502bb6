# With two requests open, one death evicted healthy nodes

**Found by** an independent check of the bindings.

**How it showed.** A Python step had two requests, and nodes had two ranks. The first `wait()` raised `RestoreNeeded`, which dropped the second. Most nodes were evicted, and the job was lost.

**Cause.** Dropping a request ends the incarnation unless its outcome has come. This one could only fail, but the node's leader had not yet said so to its second rank.

**Fix.** If the rank knows that the call's era or batch is over, it waits for that answer. That needs no other rank, so it cannot hang the job.

**Cost.** With a leader that is stopped, dropping or abandoning such a request takes up to 3 s longer.

**Tests.** `ADoomedRequest`.
