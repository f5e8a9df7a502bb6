# `gridcast run` began at step 0 while its checkpoint was on machines of spares

**Found by** an independent check of the manual's limits.

**How it showed.** Two of five machines were replaced, and machines of spares took their ranks. A power cut took the third disk in use. The next job's ranks all sat on empty disks, and began afresh with no warning.

**Cause.** Only ranks looked at disks.

**Fix.** Every launcher reads its folder before a job is founded, and tells its ranks of the newest record on any machine. Ranks that find an older one refuse the restore, and name that machine.

To refuse whenever theirs is older would strand a job whose power had failed in the middle of a record. So they go on if their own disks are a majority with no copy among them, since
nothing newer can then have been confirmed. That fails only if `--lost-disks` or a snapshot has forked the run, which shows if the newer checkpoint is of a later attempt.

[A disk with only a claim](late-mounts-lose-their-checkpoint.md) was a second way to begin afresh.

**Not done.** The job is refused, and does not read those disks. A disk that fails, or does not answer in 12 s, counts as unmounted. The note is from the job's start.

**Tests.** `MachinesOfSpares` in `tests/jobs/disks/run_folders_test.py`, and `ADiskWithOnlyAClaim.*` in `tests/storage`.

**Cost.** A field in the launchers' gossip, a note, and a step in a first restore. A hung disk on any machine delays the start by 12 s.
