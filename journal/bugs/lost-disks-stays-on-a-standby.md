# A standby keeps `--lost-disks` for good

**Open.** `jobs.LostDisksOnAStandby` shows it.

An independent check of the operator's tools found it. A machine with a stale disk got the flag with the rest, and stood by. When the others later
rebooted with their disks unmounted, it led an attempt, and the run went from step 67 back to 4.

By reading, only `NamedAttempt::look_at_disk()` clears the flag, once the machine's own disk has a record of the attempt.
