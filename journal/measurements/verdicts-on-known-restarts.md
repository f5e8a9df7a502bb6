# Verdicts on the known issues of MPI models' restart files

| what happens | verdict |
| --- | --- |
| A frozen machine wakes, and writes into the next attempt's files | Fixed by [a lease](../decisions/fencing-mpi-ranks.md), if its clock goes on. For a virtual machine that is paused with its clock, and for a kernel's cached writes, no fix on that machine is possible. The proof is there. |
| Two attempts compute at once | Fixed by the same lease, which needs a fresh read of the folder. The wait no longer assumes that the old attempt's disk answers. `launch.Scene.a_rival_mpi_attempt_whose_disk_hangs_loses_its_ranks`. |
| A lost machine's writes reach the disk out of order, and a restart file that is overwritten in place mixes two steps | Open: `jobs.MitgcmsInputAndFiles.a_rolling_set_that_has_lost_a_page_is_passed_over`. See below. |

## Writes out of order

The commands now find what shows in the files: one that is missing or short, a `.data` that is newer than its `.meta`, and history that lacks a record before the restart's.
A page that still holds an older step does not show. Neither model stores a checksum, and the mixed file is one that the model could have written. So no reader can tell, and the order has to be forced while the model writes.

| attempt | result |
| --- | --- |
| Sync each pickup as MITgcm closes it, from a preloaded library | On `seaice_itd`, seven sets took 112 syncs a rank, and 0.2 s on a local disk. That forces MITgcm's order, and is the fix to try next. It is not built in: it does nothing for ROMS, which keeps its file open, and every machine's ranks would have to learn the files' names from the command. No power cut was tried with it. |
| Turn overwriting off in the input | The first attempt's input would not be the user's, and a long run would fill its disk. |
| Refuse overwriting | It is ROMS's default, and most of MITgcm's set-ups use it. |
