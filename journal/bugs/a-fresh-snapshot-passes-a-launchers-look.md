# A fresh snapshot passes a launcher's look

**Found by** an independent check of the disks' fixes.

**How it showed.** Under a live run on two machines, the senior was rolled back by a moment, and the junior was unmounted. The attempt ended, and the next restored step 2 after 5 was confirmed.

**Cause.** A `resume` [vouches for the senior](a-snapshot-of-one-of-two-disks-takes-a-run-back.md) if that has the newest record that it has seen there. It learns of records only by looking, so it misses those since its last look. `disks.pml` assumes that it misses none.

**Fix.** None yet. Ranks would have to tell their launcher of each record before they confirm it. Without the launcher's word, no standby could replace the second of two hosts.

**Test.** `jobs.ASnapshotOfTheFirstOfTwoDisks.does_not_take_a_run_back_if_it_is_newer_than_the_launchers_last_look`, which is expected to fail. It pauses the launcher, so that no look comes between.
