# A restarted rank that never got in was blamed before ranks that had failed earlier

**How it showed.** In one of an independent tester's 152 jobs, under four launchers, a node was restarted and never got in. Two other ranks then failed for good, with 5.
The restarted rank's `join()` timed out 6 s later, and every launcher exited with that rank's code, 9.

**Cause.** On several machines, failures are ordered first by the latest map under which a call of the rank's had failed, since a death brings on others only through a new map.
The two ranks had been told of map 2, which dropped the node. The restarted rank had made no call, and so counted with the latest map of a failure that was known at its start, which was none.
It lived that long because the other rank of its node had ended without joining. Only a node that answers the launcher is ended as a latecomer.

**Fix.** A rank whose `join()` failed or was never called, in a job that had begun, has caused no map. It counts after every failure that its launcher has heard of when it ends.

**Test.** `jobs.Restarts.a_restart_that_never_gets_in_is_not_blamed_before_an_earlier_failure`. Without the fix the job exits with 9.

**Cost.** None was seen. A rank that is killed inside `join()` is ordered as before, since it may have voted. So is one that was in the job and made no call under the later map: launchers share no clock, and cannot tell it from a cause that was noticed late.

**An independent check.** Under two, three and six launchers, a restart that timed out in `join()` or failed before it was blamed after the earlier failure in 6 of 6 jobs, and in none of 6 at `fcd28e5`.
One that really failed first was still blamed first (3 of 3). The launchers always agreed on the code.
