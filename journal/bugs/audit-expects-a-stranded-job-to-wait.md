# The audit expected a job with no majority to wait for ever

**How it showed.** `audit/run --small` reported `no_hang` for `majority-lost`, `lowest-half-restarted` and `deaths-behind-a-death`: "the job ended with: 1". It did so at `24f6556` too. `make test` plays none of the three.

**Cause.** The audit's own. Their ranks hear `isolated` and ask to rejoin, and the audit demanded that the job then stand still. But the launcher now ends a job once all that is left of it waits to join, as docs/cluster.md says.

**Fix.** The audit demands that ending: the code 1, and the launcher's word that no majority can form. A job that stands still is now a breach. Their faults, times and seeds are as they were.

**Test.** Those three.

**Checked.** An independent check agreed that the old demand was wrong. At its word, a survivor that ends in any other way than by the launcher's SIGTERM is now a breach too.

**Cost.** The restarted nodes are watched for under 3 s, until the job ends, where it was 10.
