# A restore takes a skipped call's number

**Found by** an independent check of the core.

**How it showed.** An exception made one rank abandon a batch of a duplicate of the world, and skip a sum on the world itself. All ranks then went back with `restore()`.
That rank's restore gave `mismatch`, while the others waited in theirs, one number on. The job ended once that rank did. A `save()` did the same.

**Cause,** by reading. `OpenCalls::send()` lets no step of a save or a restore be issued again, so those do not pass over skipped numbers.

**Fix.** The node now [moves every kind of call](skipped-call-matches-one-outside-the-batch.md) past such numbers.

**Test.** `jobs.AfterASkippedCall.a_restore_or_a_save_succeeds`.
