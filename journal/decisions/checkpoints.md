# Checkpoints in memory

**The problem.** A spare took a dead node's ranks, but not their data, and a program that merely retried added two timesteps together.
[The manual](../../docs/checkpoints.md) has the behaviour. `checkpoint/checkpoints.cpp` and `engine/era.hpp` have the invariants.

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

## Packing as the image is sent

On 1,056 processes a save took 1.19 of a link's time where a simulated one takes 1.01, and a job's second save took 5.6 to 8.8 s. So each rank logged when it began and ended each step, with its CPU time.
The figures are of `saves.toml --grid 16x17 --scale 32` with one death, on 8 cores, which is as crowded. The old code ran twice, and the new once.

| cause | change | before, s | after, s |
| --- | --- | --- | --- |
| Each rank packed its whole image before it sent a byte. That also held up the last wave of the step before, on nodes that shared its core. | The node packs each page as it gets there, by the `InputCopy` of in-place calls | 2.16 to 2.24 | 2.09 to 2.11 |
| The same, four times over in the save that goes in pieces | | 2.51, 2.75 | 2.26 |
| The second save was the first to use the second pair of buffers. Their page faults took 30 ms of CPU a rank, beside the usual 18. | `start_over()` touches them | 3.28, 3.42 | 2.10 |

The last moves its cost to the job's start, and was not timed apart from the first, which by itself took a first save's copy from 3.3 s to 2.3. With four ranks a node at scale 50, saves went only from 2.20 s to 2.17.
A request still packs at once, since its state may change. A failed save no longer zeroes its draft, which was not timed.

**The survey** has one entry for a node's ranks, unless their sizes differ or the job has disks. On 64x65 with four ranks a node that is 66 kB in place of 262, or by the planner's count 0.08 s in place of 0.26 at scale 50.
With 1,024 ranks it took 0.11 s in place of 0.17, once each. Uneven sizes pay for both surveys.

| not taken | why |
| --- | --- |
| Surveying only what differs from the expected | The list has no fixed length, and a newcomer must still learn all sizes. |
| A faster `choose_partners` | It is about 0.2 ms a rank on 32x33. |
| Leaving out a restore's last barrier | The newcomer can check its parts only once it has them. The barrier itself takes 0.02 s. |

On 1,056 processes a restore after a move now takes 2.75 s: 0.3 for the map's news and the survey, 2.2 for the fetch, and 0.2 until the last of a core's 33 ranks has unpacked. That is hardly less than before, and the link alone needs 2.05.
Saves there take 2.25 s, or 2.40 in pieces. Of the 0.2 s over the link's time, 0.03 are the agenda. The rest is in the exchange, and is a smaller share than a timestep loses on that machine.
