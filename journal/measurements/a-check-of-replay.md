# A check of replay

An independent check read the code of [replay](../decisions/replay.md), chose a moment for each doubt, and played it on real processes: 6 to 20 nodes, one to three ranks a node, on one crowded host.
Its verdicts are model-labelled. Every find came from reading, and none from the sweeps.

## What broke

| find | cause | now |
| --- | --- | --- |
| **A wrong answer, with exit code 0**, once 4 kB of a spare's record file had been zeroed | A result came back from its file unchecked. A digest catches that only if it feeds a later input. | Each copy is checked, and all go back. |
| **A crash, and then a lost checkpoint**, when a rank died while the root's newcomer was replaying | That newcomer's program runs between the steps. So it had more blocks to send than it had tallied, and wrote past its buffer. The simulator's campaigns met this in the same minutes. | It sends what it has tallied. |
| **A false `mismatch`**, which cost a spare, in 4 of 6 moves on two equal machines with a spare row and disks | After the replay, the survivors' save went on to send copies to the disks. The newcomer had left that call. | No step follows a replayed move. |
| **Memory without a bound.** With `record-size` 120 MB, the newcomer of a gather's root fetched 17 timesteps of 15 MB. | Each sender had a bound, but their sum had none. At 1,024 ranks, that could exhaust each spare in turn. | What a rank is sent has a bound too. |

**A wrong first fix.** With the new bound, a job whose every timestep passed another bound saved in each, in vain. An existing test caught that. Ranks now agree whether a save would make room.

## What held

One program makes seeded calls of every kind, on doubles: in place or overlapping, uneven or empty, blocking or as requests that are polled or waited out of order, and with a custom operation that is not associative.
Each run's bits were compared with those of a run that declared nothing and lost nobody. Runs varied the mesh, ports, transport, emulation, threads and disks.

| runs | the fault | result |
| --- | --- | --- |
| 301 | One or two deaths, up to 25 ms into a call | The same bits, but for one `state_lost`: a rank and its keeper died 7 ms apart. |
| 300 | A second death within 120 ms of the first, of a rank, a spare or the newcomer | The same bits in 280. The other 20 gave `state_lost`, and were not all traced to a rank and its keeper. |
| 72 | On a mesh, each pair of ranks, the second once the first replay was over | The same bits. 8 went back, where the second death cut off a corner. |
| 60 | A spare dies in a long call, which begins again. Then a rank dies. | The same bits. |
| 30 | A death in a long call whose input differs in each life | No result mixed two lives. |
| 150 | A death beside a move, a restart or a stop; a pause during a replay; a node that wakes | The same bits, and nobody went back. |
| 55 | A whole row, and then one more rank | Likewise. |
| 30 | A link that damages packets, and then a death | Likewise. |
| 23 | A silent node and a slow newcomer, each for longer than the deadline | Likewise. |
| 27 | A subgroup, split, batch, message, mismatch, `start_save()` or `flush()` just after a replay | The same bits. |
| 8 | Python, with requests, arrays in Fortran order and a late import | The same bits, and nobody went back. |

A spare needs about 300 bytes for each short result, beside the result itself.

**Not tried:** Fortran, named runs, a disk that really fails to write back, and more than 20 nodes.
