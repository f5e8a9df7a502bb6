# States pile up on a machine's only rank

`jobs.AMachineWithOneRank` has a test for each case.

An independent check of large sizes found it. Under a limit on memory that the manual allows, saves or restores were refused, and the run was given up.
The tests read the peak of the one rank on a machine with four spares. Each figure includes the program itself, and the state is 12 MiB.

| case | times its state | without the trigger | cause, by reading |
| --- | --- | --- | --- |
| Saves on two machines, with no fault | 14.3 | 6.4 | With disks, copies avoided even the larger machine. Nothing bounded how many one node kept. |
| A restore, after those spares had held ranks | 12.1 | 4.2 | `DiskSteps::search_for_parts()` read all missing parts on a disk at once. The highest finder kept them, and then copied them again. |

**Fix for restores.** A finder keeps one image at most, and `deliver_parts()` sends each to its owner, one a round. That costs a second reading of all but the first.

**Fix for saves.** If no job outlives the machine that has most ranks, partners no longer avoid it. Its images go to the other ranks only to be written, one at a time (`checkpoint/disk_copies.cpp`).
Each such round takes a save, so a checkpoint is confirmed that many saves later. A flush makes them all.

**What is left.** Where the job outlives a loss of over half of its ranks, the rest must have more than one copy each. Only copies on idle spares could end that, and those run no rank that could keep one.
`jobs.MostRanksOnOneSide` shows it. A job with disks and `--racks` also still keeps the larger machine's copies in memory, as `does_not_keep_them_all_in_another_rack_either` shows.
That was left on purpose. Its rack has just half of the nodes, so to send those copies to disk alone would [lose them from memory](partners-avoid-a-row-that-no-job-outlives.md) if its nodes die in turn.

**A sixth state that was none.** With states of 60 MB, a save was once refused on the ranks that write such copies, under a `ulimit -d` of seven states and 80 MB. That did not repeat.
A log of long allocations shows four images on those ranks, and no more. But as its link threads started, at a moment that varies, each process set 64 MiB aside for packets. With the threads' stacks, that left 28 MB of the limit.
That heap now grows as it is needed (`fabric.PacketBuffers.*`). Without a flush, a rank of the larger machine does keep a sixth state, until its copy's turn comes.
