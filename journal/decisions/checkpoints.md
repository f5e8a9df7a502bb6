# Checkpoints in memory

**The problem.** A spare took a dead node's ranks, but not their data, and a program that merely retried added two timesteps together.
[The manual](../../docs/checkpoints.md) has the behaviour. `client/checkpoints.cpp` and `engine/era.hpp` have the invariants.

**The design.** Each rank keeps its own image, and a partner keeps a copy. A save is an ordinary exchange into a second pair of buffers, and
its one outcome is the confirmation. So there is no new agreement, and an image needs no version.

| question | chosen | not taken |
| --- | --- | --- |
| A copy, or parity? | A copy on a partner. | Both send the state once. Parity along a column needs about a third of the extra memory, but fails on a row and any other node. |
| Who keeps a rank from running ahead? | The node. Each call bears the era of its rank's last restore, and one of an older era fails. | One failure for each change, as without checkpoints, lets a program that retries go on. The model catches that as `retry-without-a-restore`. |
| Ranks make different numbers of failing calls | Each era has its own range of numbers. | Agreeing on the next number needs a round for every communicator. |
| Where is the state named? | In each call. | Buffers that are registered once dangle when a model swaps its vectors. |
| A node that was left out, and rejoins | It forgets its images. | It cannot know what was confirmed while it was out. |

**Checking.** `tools/ocean-campaign` ran the ocean on 8x9 with no disk, on six cores of a busy machine. It had 308 deaths: 11 rows, 11 columns, 11 each in a save, a restore
and a takeover, and 11 hung nodes that woke. After 221 restores, all 96 pictures had the bits of an undisturbed run. A node that never died grew from 1,788 kB to 1,904 kB in the first
nine of eleven sets of faults, and no further. A second seed, on later code, gave the same bits too, and grew from 1,840 kB to 1,940 kB. That growth ends. In a job on 3x4 that lost or moved a rank twice a second, a survivor's heap held 1.74 MB after 100 restores, 2.23 MB after 700,
and 2.23 MB after 1,700, and its anonymous pages were 3,492 kB at both of the last. A week of the target has about 1,400. 400 more seeded schedules had 2,330 restores and no complaint.

**The ocean.** Fourteen lines, which it marks, make it survive. Its earlier files are read only after `no_checkpoint`. That needs a collective, which cannot succeed once a node
has died, so a rank that holds such files then ends the job instead of starting over without them.

## Shorter restores and saves

On 1,056 real processes, with the faults of `spares.toml` closer together, a death before a save lost 27.9 s and a slow node 31.6. Timesteps that were slow or done again were 20.3 and 18.4 s of those. Each restore took 5 s, since the newcomer's port took in
two images: its own, and the copy that it is to keep.

| option | verdict |
| --- | --- |
| Send the second image in the background | The newcomer's port is full during timesteps too, and a restore may succeed only once the copies are remade. Not built. |
| Let the newcomer keep no copy, and another node two | Every save would take twice as long. Not built. |
| **Send it to a stand-in, during the fetch** | After a move, the third copy is that already. A simulated restore on 8x9 went from 4.2 s to 2.1. |

A stand-in would hold six states in the next save, which is over 2 GB with the main job's buffers.

| option | verdict |
| --- | --- |
| Send straight from the program's buffers | An exchange has one input, and a state has many. Not built. |
| **That one save goes in four equal pieces** | The stand-in packs one at a time, and its own image only after the commit: 5.25 states. On 1,056 nodes of four ranks that save takes about 0.5 s more than a usual one, new plan included. |

A disk gets its copies from the partners, and a request is one collective, so jobs with either remake copies as before. `check-model checkpoints 2` explores 6,102,362 states, and `moves 1` 7,732,054. It catches a stand-in that drops the only copy,
and a restore that leaves an image without one. 600 seeded schedules with blocking saves had 4,403 restores and 4,492 moves, and no complaint.

Two smaller changes were not timed apart. A save gathers all ranks' sizes only if one has news, and the survey has 16 bytes a rank where it had 32.

**Machines with several rows.** A shift by the machine's height loads each link that many times. Now the upper half sends north and the lower half south. Simulated on 8x9, a save of 2.05 s went from 6.5 s to 2.06 with two rows a machine,
and from 10.4 to 7.8 with four, where the links would allow 4.1.
