# A stop that all had heard of is forgotten

**How it showed.** An independent check of the launcher gave one machine of three the stop signal, and rebooted it and another before the next save. The next attempt saved, and ran on. `b901ad5f` ends with 75.

**Cause.** So that a granted request does not stop the resumed run, a launcher no longer passes on to its next one a request that it has only heard of. It drops one that was never granted too.

**Fix.** None yet.

**Test.** `jobs.AStopThatAllHaveHeardOf.is_granted_though_its_machine_and_its_attempt_are_lost`, marked as a known issue.
