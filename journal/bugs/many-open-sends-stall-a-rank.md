# Many open sends within a node stalled a rank at a death

**Found by** an independent check of the calls. With 250,000 open, the rank had not heard of a death after 75 s.

**Cause.** Each send that failed searched the whole outbox for itself.

**Fix.** A send knows its entry there, which costs one pointer.

**Test.** `jobs.AnEndedLife.fails_many_open_sends_within_a_node_at_little_cost`, which counts CPU time.
