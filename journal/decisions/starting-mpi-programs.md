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
- The drop-in turned a lost node into an MPI error, and so into the model's `MPI_Abort`. It now ends the attempt as the provider does.
- libpmix 4.2 deadlocks if a log is answered inside its callback, so Open MPI 5 hung in `MPI_Abort`.
- With as many standbys as hosts, the simulator had two whole attempts compute at once for 2 s (seed 1005953). Checkpoints are fenced against that, but a model's files are not. A new attempt now
  waits 7 s if the machines outside it could hold every rank, and none of its founders had ranks in the last.
- Of 30,000 schedules with `--mpi`, one still fails (seed 1000521, in `open/`): a latecomer that is displaced while it records the finish in a shared folder waits until another machine runs `resume`.

## With real models

MITgcm (the baroclinic gyre with netCDF output, also with `useSingleCpuIO`; the cubed sphere) and ROMS (UPWELLING, uneven tiles), unchanged, on Debian's Open MPI 4.1. They ran on three loopback
machines with two or three ranks a node, and on six namespaces of `tools/kernel-grid` with one. The machine's load was 35 to 75 on 32 cores. These are single runs, from the fault to the model's computing again.

| fault | seconds |
| --- | --- |
| A killed rank, also while restart files are written | 2.1 to 5.7 |
| A silent machine, with spares | 11.1 to 12.3 |
| The same with two hosts and a standby | 15.6 and 16.2 at first; 11.8 and 12.0 once `give-up-after` was 1 s |
| A power cut, with one machine still away | 10.5, of which 8 are the wait for that |
| A cut link | No new attempt |

The gyre's pickups and ROMS's history had the bytes of an undisturbed run under `mpirun`. The cubed sphere's did not, since its restart is not exact in `EtaH`: a restart under `mpirun` gave our bytes.
