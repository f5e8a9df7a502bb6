# Two losses that are limits, and why no rule removes them

Both were known issues, with tests that were expected to fail. **Neither is fixed.** The manual now states them, and their tests check that they cost exactly what it says.
A third, [the snapshot of under 5 s](../bugs/a-fresh-snapshot-passes-a-launchers-look.md), had a living witness, and was fixed.

## The stale snapshot

Promise 13 assumes that a disk remembers what it has synced, as Paxos does. Copies and backups are still told by their seals. A snapshot has the disk's own inodes, so nothing in it differs.

**Proof.** A run has the disks A, B and C, which all hold checkpoint 1. Take two histories.

1. The power fails. B is lost for good. A and C come back.
2. A snapshot of A is taken, and C goes away. A and B confirm checkpoint 2. The power fails, and A is rolled back. A and C come back, and B is late.

A and C hold the same bits in both, and no process has lived through either. So a rule acts alike in both. If it begins, it loses checkpoint 2 in the second. If it waits, it waits for ever in the first,
where promise 13 says that the run outlives the loss of all power and of one disk. Only a witness that is neither a disk nor a process of the run could tell them apart, and
[those that were considered](../bugs/a-snapshot-of-one-of-two-disks-takes-a-run-back.md#what-no-rule-can-do) go back with the snapshot, or do not see it.

**Tests.** `jobs.ASnapshot.*`: the run goes back to exactly the snapshot's checkpoint, and goes on. With an empty folder in its place, the run waits for B, and loses nothing.

## The machine with half of the nodes

A job with disks runs on two machines. The first has half of the nodes with node 0, and most of the ranks. If it goes at once, the rest are no majority, and the next job begins from disk.
If its nodes go one by one, each map is a majority of the last, and the job outlives it. It then restores from disk too, and so does again the steps since that checkpoint.

**Proof.** Say that the first machine has M ranks and the second R, with M > R. To outlive the first in memory, the second must hold all M + R states. While a save is under way it must also hold the
last save's, since that save may fail. With the states themselves, that is 2(M + R) + R among R ranks: 3 + 2M/R each, which is over the five that the manual tells users to allow. On 2x4 with three spares it is eleven.
So no choice of partners has both the bound on memory and this checkpoint. [To give up the bound](../bugs/states-pile-up-on-one-rank.md) refuses every save of a run that keeps to it, with no fault at all.
To give up the checkpoint in memory costs what the machine's loss at once would cost, and nothing that was confirmed on disk.

**The proof assumes** that only ranks keep copies. The second machine's idle spares have room, and it has at least M - R more of those than the first. Spares that keep copies would remove this limit, and have not been tried.

**Tests.** `jobs.TwoMachinesWithDisksAndSparesOnOne.*`: the restore succeeds from disk, and is refused if that checkpoint has gone too.
