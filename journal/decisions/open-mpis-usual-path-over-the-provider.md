# Open MPI's usual path over the provider

**The problem.** `--mpi` selects `pml cm` and, in 4.1, `osc pt2pt`. Few sites run those, and an independent check of MPI programs found three wrong answers and several hangs in them.
`mpirun` uses `pml ob1`, which is far better tried. If that ran over the provider, the whole kind might end.

**The trial.** `pml ob1` over `btl ofi` in its two-sided mode (`btl_ofi_mode=1`), with Open MPI 4.1.4. It needed only that the provider give completions in the short format. These are half round trips in microseconds,
between two nodes over loopback TCP, in three turns. The machine's load was about 80 on 32 cores, so only the ratios of the long ones mean much.

| | 240 B | 64 KiB | 4 MiB |
| --- | --- | --- | --- |
| `pml cm` | 199, 125, 65 | 296, 422, 521 | 29,800, 34,600, 13,000 |
| `pml ob1` | 150, 207, 132 | 1,730, 1,510, 1,980 | 105,000, 103,000, 133,000 |

| bug | under `pml ob1` |
| --- | --- |
| A persistent buffered send repeats its data, or grows | Gone |
| A long `MPI_Get_accumulate` changes the wrong cells | **Still there**, and it corrupted the heap. Without remote memory 4.1 still takes `osc pt2pt`. |

**It lost.**

- `btl ofi` cuts every message into pieces of 4,096 bytes, a constant in both 4.1 and 5.0. Long messages took three to ten times as long.
- Open MPI would match the messages itself. Gridcast would see only untagged pieces, so `gridcast status` and `rank-timeout` could no longer tell who waits for whom.
- That mode is no better tried than `pml cm`. Its own help says that the component is meant for one-sided calls.

I had expected it not to start at all, and it ran at once. It was not tried with Open MPI 5, or with its remote memory for long messages, which would mend the speed but not `status`.

**So the drop-in mends each flaw** (`open_mpi_flaws.hpp`). Where it can, it does so in Open MPI's table of sends, which the host's own collectives use too.
