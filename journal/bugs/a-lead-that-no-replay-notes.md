# A lead that no replay notes

**Found by** an independent check of replay. It is open.

**How it showed.** One replayed death ended a job with `deadline_missed`. Either a thread had computed beside a blocking call without copies, or one of a node's replacements was ahead of the other.

**Cause**, by reading. `Session::advance_replay()` notes a lead only beside a request or a batch, and never for a newcomer. No fix has been tried.

**Tests.** The two marked ones of `ADeadline` in `tests/jobs/spares/late_copies_test.py`.
