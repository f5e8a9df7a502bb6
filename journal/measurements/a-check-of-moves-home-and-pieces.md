# A check of moves home, near partners and saves in pieces

An independent check of about ten minutes, at `dc2602e2`, on a full machine. **It found no wrong answer, split outcome or hang, and no bug.**
Its real runs used a throwaway program whose every word of state depends on the timestep, and is checked after each start and after a last restore.

## What was tried

| of | faults | runs | result |
| --- | --- | --- | --- |
| Saves of 34 MB in pieces, on real 2x3 | A death as the library reads a chosen piece, or as it packs the state after the last commit; in `begin_timestep()` and in `save()`; beside stand-ins; of a newcomer; with threads, tiny states beside long ones, or two ranks a node | 16, one of them calm | All right. |
| [A move home](../decisions/sending-images-home.md), of 1 MB a node, on real 3x4 | The home, the mover, the root, another rank or a spare is killed or stopped at a random time, 0.17 to 0.55 s after the timestep begins. Most runs later kill the moved rank too. Some have `--restarts`, `--compress` or four ports. | 113, one of them calm | 109 right, and 4 `state_lost`. |
| The same, with states of 34 MB | Likewise | 32 | All right. |
| A move home, simulated | At each step from the first piece to the sending home: a death, a pause, a slow port or a cut. The mover dies 0.7 to 3 s later. | 972 | 962 right, and 10 `state_lost`. |
| [`near-partners`](../decisions/keeping-needed-nodes.md), on real 7x3 | A second row is killed or stopped in a save. It wakes; or the first row is repaired; or both; or single nodes in turn; or a repaired node dies again. | 6 | All right. |

Each `state_lost` was the death of a rank and of its keeper before the copy could be made again, which no document promises to outlive. In the real runs the two deaths were under 0.1 s apart.
In the simulated ones they were 0.7 or 1.1 s apart. I traced one: ranks that a takeover finds past their save's confirmation return and compute, here for 1 s, and only their next call begins the replay. So that window is as long as after a death in the computing itself.

## An old image at home

The sweep of the last steps missed it: with the comparison of the image's call and the confirmed save taken out of `ReplaySteps::own_tally()`, its 396 runs ended as before, and so did the three tests of `GoingHome`. Only the Spin model guarded that rule.
The image must arrive, the mover must then stay, a further save must be confirmed, and the mover must die before spares hear another call.
`GoingHome.UsesTheImageOfAMoveThatWasPutOffOnlyUntilTheNextSave` now plays that. It passes, and ends with wrong bits if the comparison is taken out.

## What was not tried

- An old image at home on real processes, and moves with disks, batches, several machines or meshes. No real run shows in which step its fault fell.
- `near-partners` with columns, cut links or several launchers.
- The fixes of [the check of MPI programs and sites](a-check-of-mpi-programs-and-sites.md) were only read, and I saw no fault in them.
- Nothing ran under the sanitizers.
