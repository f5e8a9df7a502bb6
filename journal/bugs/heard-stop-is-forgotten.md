# A stop that all had heard of is forgotten

**How it showed.** An independent check of the launcher gave one machine of three the stop signal, and rebooted it and another before the next save. The next attempt saved, and ran on. `b901ad5f` ends with 75.

**Cause.** So that a granted request does not stop the resumed run, a launcher did not pass on to its next one a request that it had only heard of. It dropped one that was never granted too.

**Fix.** A machine that hears of the request notes the newest record on its disk. It brings the request into a later attempt unless some disk there has a newer one, as it has after a stop that was granted.

**Test.** `jobs.AStopThatAllHaveHeardOf.is_granted_though_its_machine_and_its_attempt_are_lost`.

**Cost.** One more reading of the folder. The request is still lost if its own machine goes, and the run writes a record without stopping before the attempt is lost, or the only machines left have no record of their own.
