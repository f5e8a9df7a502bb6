# A hung archive kept a job from ending, and a rank from restarting

**Found by** an independent check of kept checkpoints, and one of the known limits.

**How it showed.** With the archive's file system frozen, a finished job had not ended after 45 s, and a killed rank was
never restarted. On a small disk, saves were refused for room.

**Cause.** A thread of the rank wrote the copy. SIGKILL does not end such a write, so the process kept its ports and
could not be reaped. And its open part kept a removed checkpoint's room.

**Fix.** The launcher starts a process for the copies, which it kills at its end and never waits for. The rank only
lends it a hard link to its part. A save that lacks room empties that file, which fails the copy. A round that outlasts
`disk-timeout` is logged, and `status` has the age of the last copy. A child of the rank would have shown in the
program's `wait()`, and a thread with its own descriptors would still have held the rank's memory.

**Test.** `jobs.AnArchive.that_hangs_holds_up_no_restart_and_no_end_and_shows_its_age`,
`that_fails_shows_in_the_status`, and
`jobs.ASmallDisk.with_room_for_two_checkpoints_refuses_no_save_while_the_archive_hangs`, which was marked.

**Cost.** A round begins up to a tick later, and starts a process on each machine. A rank whose mounts or user differ
from its launcher's, as in a container, still copies for itself, since the launcher may not see that folder.
