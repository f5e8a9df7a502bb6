# A caught bad_alloc on a local rank gave a wrong sum, or a hang

**How it showed.** An independent check failed one allocation in a local rank's `test()`, and caught the exception. All
ranks then had a wrong sum as a success, or the job hung. So it did after `statistics()` and `abandon()`.

**Cause.** The message had been taken from the socket, and was lost with the exception. The next operation's answer was
taken for the lost one's. A question was counted before it was sent.

**Fix.** A local rank that has no memory while it sends or receives dies, as a leader already did.

**Test.** `jobs.FailingAllocations.in_requests`, `in_statistics` and `in_abandon` fail each allocation in turn, on a
leader and on a local rank. Without the fix, the first sums 6015 to 12015 and the others hang.
An independent check read the fix and reran the first case, which held.

**Cost.** Such a rank takes its node with it.
