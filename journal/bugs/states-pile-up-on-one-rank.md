# States pile up on a machine's only rank

**Open.** Both tests of `jobs.AMachineWithOneRank` show it.

An independent check of large sizes found it. Under a limit on memory that the manual allows, saves or restores were refused, and the run was given up.
The tests read the peak of the one rank on a machine with four spares. Each figure includes the program itself, and the state is 12 MiB.

| case | times its state | without the trigger | cause, by reading |
| --- | --- | --- | --- |
| Saves on two machines, with no fault | 14.3 | 6.4 | With disks, copies avoid even the larger machine (`FailureDomains::avoids_large_ones`). Nothing bounds how many one node keeps. |
| A restore, after those spares had held ranks | 12.1 | 4.2 | `DiskSteps::search_for_parts()` reads all missing parts on a disk at once. The highest finder keeps them, and then copies them again. |
