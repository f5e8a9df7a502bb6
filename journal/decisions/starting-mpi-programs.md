# Starting MPI programs, and their attempts

A lab's model is an MPI program with restart files of its own. Under `mpirun` it needs routes between all ranks, and a death ends it for good.
A named run could be tricked into serving it, but counted every attempt as in vain, and its stop signal did nothing.

## PMIx and PMI

| option | verdict |
| --- | --- |
| libpmix in the launcher | The command would need a shared library, and a week-long process would have its threads and outlive thousands of its clients' deaths. |
| A process of its own for each attempt | Chosen. `MPI_Init` and `MPI_Finalize` of four ranks take 0.7 to 1.1 s with it, on a busy machine. |
| No exchange: an address is the rank, so each server makes up the others' | The first plan. It needs each MPI's private keys and formats, and `MPI_Finalize` would have no barrier. Not built. |
| Fences through the launchers' log | Chosen. It took 35 lines, and serves both protocols. Each launcher keeps every share, which is untried beyond a few machines. |

An MPI rank is fixed before the process joins, but the first map chose the spares. The launchers now call the same function, and pass its answer as seats.

## Who names the cause

The provider hears of a death in a millisecond, and the launcher collects processes every 50 ms. Had the provider aborted at once, its order would have been the first, and
every crash would have been told as a lost node. So it waits 2 s, and the launcher reads its abort as a mishap that comes after any other order.

## Attempts in vain

Only the next `--prepare` shows whether an attempt has gained steps. So the run is given up there, and the back-off is the lesser of the attempts known to be in vain and the
early failures. The count is in the launchers' memory and gossip, as early failures are. No stored format changed, and a power cut of all machines begins the count afresh.

## Whole restart files

- MITgcm overwrites `ckptA` first in every attempt, even if it has just read it. So a rolling set that is chosen is linked under its step's name.
- ROMS writes a record's time first. The older of two records is safe in the classic formats. With netCDF-4 the time may be cached while fields reach the disk, so the older
  label may be the mixed one. That was reasoned and not seen. The command then gives that attempt's steps up, and turns cycling off.
- Fencing a frozen machine would need a folder for each attempt, which moves the user's output. The manual states the assumption instead.

## What went wrong

- With `stop-signal` set, the library's `join()` replaced the model's handler, so the ranks ran on until they were killed. They now get `none`.
- A launcher that showed what it waited for, during `--prepare`, overwrote the note that tells ranks which nodes are absent. The attempt after a lost machine then waited out `start-timeout`.
  The simulator has no notes, and only the test on real processes found it.
