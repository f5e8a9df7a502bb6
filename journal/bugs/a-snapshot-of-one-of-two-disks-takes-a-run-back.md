# A snapshot of one of two disks takes a run back

**Found** as a cost of [the senior's second vote](one-lost-disk-of-two-strands-a-run.md), by its author.

**How it showed.** The first disk of a run on two machines was rolled back, and the second was unmounted. The run restored the snapshot's step, with no warning. Before that vote, it waited.

**Cause.** The senior was a majority alone, and a snapshot [passes for its disk](a-copy-votes-as-its-disk.md).

**Fix.** The second vote counts only where something other than the disk knows that it has forgotten nothing. That is a running job, or a `resume` that has had ranks, and finds its claim and the newest record that it has seen there.
Any other job needs both disks, or `--lost-disks`.

**A failed attempt.** At first only a running job had the vote. But two hosts leave their attempt when one dies, so a standby could no longer replace the second.
It also stranded a shared folder that one of two machines had once lacked, whose junior is a hidden mount point. So the senior still suffices if every machine shows it. A snapshot of a shared folder passes in any case.

**Tests.** `jobs.ASnapshotOfTheFirstOfTwoDisks.*` and `jobs.TheSecondOfTwoHosts`. `tools/check-model backups 3` catches the planted bug `senior-begins-a-job-alone`.

**Cost.** After a power cut, a run on two machines needs `--lost-disks` whichever disk it has lost.

## What no rule can do

Take two histories. In the first, the power fails at time T, and disk B is lost. In the second, A has a snapshot at T, the run goes on, the power fails, A is rolled back, and B is unmounted.
A job that then begins finds the same bits on every disk, and no process remembers anything. So it goes on in both, and loses work, or waits in both.

With a third disk that has been stale since T, the two are still the same. To wait there would mean that no run ever begins without one of its machines, so that case is [a limit](../decisions/a-disk-remembers.md) (`jobs.ASnapshot`).

| considered | why not |
| --- | --- |
| Each machine notes its disk's newest record in its home folder | A virtual machine's snapshot takes that along. It would put a second file system, often NFS, in the way of every save. |
| The files' times of change | They show the hard links that the tests use, and no real snapshot. |
| The file system's id | A rollback keeps it. |

A launcher at first knew of records only by its looks, every 5 s, and so [missed a newer snapshot](a-fresh-snapshot-passes-a-launchers-look.md).
