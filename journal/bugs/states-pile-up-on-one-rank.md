# States pile up on a machine's only rank

**Open for saves, and fixed for restores.** `jobs.AMachineWithOneRank` has a test for each.

An independent check of large sizes found it. Under a limit on memory that the manual allows, saves or restores were refused, and the run was given up.
The tests read the peak of the one rank on a machine with four spares. Each figure includes the program itself, and the state is 12 MiB.

| case | times its state | without the trigger | cause, by reading |
| --- | --- | --- | --- |
| Saves on two machines, with no fault | 14.3 | 6.4 | With disks, copies avoid even the larger machine (`FailureDomains::avoids_large_ones`). Nothing bounds how many one node keeps. |
| A restore, after those spares had held ranks | 12.1 | 4.2 | `DiskSteps::search_for_parts()` read all missing parts on a disk at once. The highest finder kept them, and then copied them again. |

**Fix for restores.** A finder keeps one image at most, and `deliver_parts()` sends each to its owner, one a round. That costs a second reading of all but the first.

**What is left.** Where one loss can take over half of the ranks, the rest must have more than one copy each. In memory, only copies on idle spares could end that, and those run no rank that could keep one.
On disk, the further copies could be written one at a time, without being kept. That has not been tried.
