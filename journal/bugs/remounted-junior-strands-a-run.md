# A junior that is mounted again strands a run

**Found by** an independent check of the disks' fixes.

**How it showed.** A run on two machines saved while its second disk was unmounted. After a power cut both disks were there, but it said "only 1 of the run's 2 disks are here".

**Cause**, as read. The mount point has replaced the junior as a voter, and the mount hides it. The senior [no longer begins a job alone](a-snapshot-of-one-of-two-disks-takes-a-run-back.md).

**Fix.** None yet. A rule that counts the old junior must not let it vouch for a snapshot of the senior.

**Test.** `jobs.TheSecondOfTwoDisks.may_be_mounted_again`, which is expected to fail.
