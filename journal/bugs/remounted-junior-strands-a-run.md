# A junior that is mounted again strands a run

**Found by** an independent check of the disks' fixes.

**How it showed.** A run on two machines saved while its second disk was unmounted. After a power cut both disks were there, but it said "only 1 of the run's 2 disks are here".

**Cause.** The mount point has replaced the junior as a voter, and the mount hides it. The senior [no longer begins a job alone](a-snapshot-of-one-of-two-disks-takes-a-run-back.md).

**Fix.** None. To count the old junior would let a snapshot take the run back.
Take two histories in which the mount point has become a voter by time T. In the first, the power fails at T. In the second, the senior has a snapshot at T, the run saves on, the power fails, and the senior is rolled back.
The boot mounts the old junior in both. A job then finds the same bits on both disks, and in the second the newer checkpoint lies hidden under the mount. So no rule for beginning a job can tell them apart.

**Test.** `jobs.TheSecondOfTwoDisks.may_be_mounted_again`, which is expected to fail.
