# A run is lost with the disk on which it was created

It was a known limit, which an independent check showed on the real programs. The power failed while the first attempt's ranks were starting, and that
disk was lost. The other two had the run's `named-` record, but all three machines waited for ever. Neither `--lost-disks` nor `create` helped.

**Cause.** At the time, a launcher's claim copies only the `named-` record (`RunDisk::record()`). The machine that founds an attempt needs a `confirmed-` one,
which only ranks copy, in their first restore.

**Fix.** While there is no checkpoint, the founders copy the record to all their disks and make those the voters, before any rank starts (`storage/voter_change.hpp`).
So such an attempt's ranks now wait for the slowest founder's disk.

**Tests.** `jobs.OneLostDisk.is_outlived_if_the_run_was_created_on_it` and `launch.FirstVoters.*`.
