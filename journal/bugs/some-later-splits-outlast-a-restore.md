# Some splits of a later step outlast a restore

**Found by** an independent check of the fix for [reopen() giving a later split](reopen-gives-a-split-of-a-later-step.md).

**How it showed.** Three programs that split anew between a save and a death ended with other sums than without the death, and exited with 0.

**Cause.** Each rank compares only its own part with its former one, under the parent's id. Nothing is found if the parent is new or the rank had no part. What dead ranks had found is lost with them.

**Fix.** None yet. Every rank of the parent could compare a digest of the whole split, by path.

**Test.** The `go_back` tests of `jobs.SplitsAcrossARestore`.
