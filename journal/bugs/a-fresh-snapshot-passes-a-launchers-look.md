# A fresh snapshot passes a launcher's look

**Found by** an independent check of the disks' fixes.

**How it showed.** Under a live run on two machines, the senior was rolled back by a moment, and the junior was unmounted. The attempt ended, and the next restored step 2 after 5 was confirmed.

**Cause.** A `resume` [vouches for the senior](a-snapshot-of-one-of-two-disks-takes-a-run-back.md) if that has the newest record that it has seen there. It learns of records only by looking, so it misses those since its last look. `disks.pml` assumes that it misses none.

**Fix.** Each rank notes a record's stamp in its launcher's mailbox, after the sync and before the record is confirmed. The launcher reads those notes once its ranks have ended, and likewise notes what it writes on errands.
So it knows every record, as the model assumes (`launch/named/noted_records.hpp`). If a note has gone, it does not vouch. That costs one small write in the temporary folder for each rank and record, with no sync.

To drop the launcher's word instead would have kept any standby from replacing the second of two hosts.

**What is left.** A snapshot of the whole machine, with its memory, takes the launcher back too. That is [a disk that forgets](../decisions/a-disk-remembers.md).

**Test.** `jobs.ASnapshotOfTheFirstOfTwoDisks.does_not_take_a_run_back_if_it_is_newer_than_the_launchers_last_look`, which failed before. It pauses the launcher, so that no look comes between.
