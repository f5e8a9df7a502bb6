# One lost disk of two strands a run

**It is open if the power fails too, and no rule can end that safely.** `jobs.OneLostDisk.is_outlived_by_a_run_on_two_machines*` show it.

**Found by** an independent check of the promises, since promise 13 says "any one machine's disk". The other disk had every part, but the run waited for `--lost-disks`.

**Cause.** One of two is no majority.

**Fix, for one of the two, while the run has power.** The *senior* disk is listed twice, so it has two votes of three. It is the one that had more votes before, or else rank 0's. Every majority has it, so any two meet.
A copy of it counts only beside a copy of the other. `disks.pml` has the rule, and catches `half-of-the-disks-suffice`, in which both break the tie.

**A mistake in it.** At first [the junior vouched for a backup of the senior](senior-disks-backup-takes-a-run-back.md).
The model had missed it, since a run with backups began on three disks and changed them once. `tools/check-model backups 2` now lets it begin on two, and catches `junior-vouches-for-its-seniors-backup`.

**Why not for both.** An empty folder looks the same whether its disk is lost or only unmounted. Suppose that either disk could go on beside an empty folder.
Let B be unmounted, and A go on and confirm. Then let B be mounted, which hides what was written to its mount point, and A be unmounted. B's machine now sees just what it would if A had been lost at the start.
So it goes on, from before what A confirmed. A third vote settles that, and a third machine gives one even if it has only spares.

| considered | why not |
| --- | --- |
| The senior as the only voter | Its backup would be all of the run's disks, and could take the run back. |
| A third vote in each machine's home or temporary folder | It is lost with a whole machine, so the same two histories remain. |

**Why not after a power cut.** The senior at first began jobs alone too, and [so did its snapshot](a-snapshot-of-one-of-two-disks-takes-a-run-back.md).

**Tests.** `jobs.TheSecondOfTwoHosts`, and `TwoDisks` in `tests/storage`. `without_a_majority_of_its_disks_unless_it_is_told_to` now removes the senior.

**Cost.** Records of two disks that earlier releases wrote get their senior with the next checkpoint.
