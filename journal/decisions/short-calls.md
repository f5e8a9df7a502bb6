# Short calls: meetings for all, and links in memory

## The problem

A model makes hundreds of short calls a timestep. Within a node, only a blocking barrier, broadcast or reduction could meet, and only in a plain job. All else took 12 us
where MPI takes 0.6 to 1.6. Nodes of one machine used TCP. One idle spare too many for the cores made a sum four times as slow. [short-path.md](short-path.md) came before this.

## Where it stands

On an idle machine of 32 EPYC cores, `53782fb5` and the work up to `ceae09ee` took turns, three times each. Peers ran beside the first. Figures are medians, in microseconds
unless they say otherwise. A throwaway program made the calls, with roots in turn, and checked every element. MITgcm is `benchmarks/against-peers GRID --ops mitgcm --bytes 240`.
The peer is the faster of Open MPI and MPICH within a node, and Open MPI between nodes. Calls are of 4 B.

| case | before | now (range) | peer | ratio | aim |
| --- | --- | --- | --- | --- | --- |
| 5 ranks of one node, in a batch: sum | 13.4 | 1.26 (0.98 to 1.33) | 1.25 | **1.01** | 0.9 |
| allgather; alltoall | 13.4; 16.2 | 1.27; 0.90 | 1.57; 1.54 | 0.81; 0.59 | 0.9 |
| gather; scatter; exchange | 11.8; 13.4; 13.7 | 0.86; 0.93; 1.54 (0.99 to 1.58) | 0.56; 0.66; 0.78 | 1.5; 1.4; 1.97 | 2 |
| 47 kB: sum; allgather; gather; scatter | 51; 33; 22; 20 | 24; 10.3; 5.0; 6.3 | 77; 32; 16; 17 | 0.31 to 0.38 | 0.5 |
| 47 kB: alltoall; exchange | 53; 48 | 14.6; 13.2 | 28; 17 | **0.53; 0.78** | 0.5 |
| A sum over TCP, back to back: 1x2; 2x2 | 44; 74 | 61 (35 to 61); 91 (68 to 99) | 11.9; 30 | **5.1; 3.0** | 1.7 |
| After 0.4 ms of computing | 93; 148 | 45; 100 | 19; 37 | **2.4; 2.7** | 2 |
| 2x2 over TCP: gather; broadcast | 108; 83 | 91 (71 to 99); 83 (71 to 107) | 23; 18 | **3.9; 4.6** | 2.5 |
| The same on the default links, against MPI's TCP | | 16.7; 16.1 | | 0.73; 0.89 | |
| A sum on 2x2, both in shared memory | 74 | 28 (21 to 30) | 0.98 | **29** | 5 |
| MITgcm over TCP, in ms: 2x2; 1x5 | 27.8; 37.9 | 31.5; 43.8 | 20.5; 19.6 | **1.5; 2.2** | 0.7; 1.1 |
| The same on the default links, against MPI's TCP | | 10.1; 12.5 | | 0.49; 0.64 | |

The two rows that set shared memory against TCP show what a job on one machine gains. They say nothing of a cluster. MPI in shared memory takes about 2 ms for MITgcm.

**Sums and MITgcm over TCP came out 13 to 37% slower than before** in that sitting. No change should bear on them, so they were timed again on eight cores of a busy machine, in
135 pairs of random order. The medians of the pairs' ratios were 1.02 to 1.05 for sums, and 0.90 to 1.07 for MITgcm. The best of 25 sums took 21 us against 23 on 1x2, and 41 against 54 on 2x2.
So a loss of a few percent is not ruled out, and no cause was found. The idle machine was not free for a second sitting.

## What each change gains

These are from the busy machine's eight cores, where equal runs differ by a third, and at times by far more.

| change | by itself |
| --- | --- |
| **Meetings for calls with blocks, exchanges and exact sums** | 12 to 23 us became 1.1 to 2.3. At 47 kB, 17 to 47 became 3.5 to 8. |
| **In batches, with a deadline, and with checkpoints** | A sum in a batch: 12.1 to 1.27. With checkpoints 1.14, and with a deadline 1.08. |
| **Longer even blocks in pieces**, up to 4 MiB | An alltoall of 5 ranks: 53 to 27 us for 200 kB, 121 to 75 for 600 kB, and 817 to 363 for 3 MB. With 8 ranks, 1,119 to 787 for 3 MB. A scatter of 3 MB gains nothing. |
| **No third wave** | A gather on 2x2 took 1.3 times a broadcast's time, and now 1.1. On 1x2, 1.2 and 1.0. |
| **Links in memory**, polled while a node spins | A sum on 2x2: 56 to 20 us. Polling was not timed apart: asked for, the old rings took 22. |
| **Idle spares need no core** | 2x3 with a spare column on four cores, over TCP: 213 to 52 us. 1x5 with a spare, which relays: 374 to 148. |
| **The node is kept across 4 ms** | The row "after computing", since nothing else bears on it: a third to a half. |

The main job on 11x11 at scale 10 took 36 s of user time in both builds, run side by side on four cores each. 32x32 was not run.

## Meetings in any kind of job

They were off with spares and checkpoints, since a fault elsewhere must there fail or hold up every call. In a batch, another node may fail the batch.

| option | |
| --- | --- |
| The node shows in shared memory which communicators may go on | A second copy of its rules for eras, holds, holders and batches. |
| Close the room during a recovery, as before | It opens again though the era has ended, and ranks that only meet never read their notices. |
| **Count the node's failures and recoveries. After each, a communicator needs one result from the node.** | One rule, and the node stays the only judge. It costs each communicator one slow call. |

`tests/model/meetings.pml` has that rule, and catches a rank that takes a failed call for a result. With the rule taken out of the code, the test of a failed batch failed three runs of three, and that of a death one of three.

The node hears nothing of a batch's calls that meet. If all do, the end meets too. A call on a node's communicator spoils a replay's record as before. A world of one node can have no spares, so no recorded call ever meets.

An exchange's lists are not compared pair by pair. Hashes of what is sent and of what is expected must cancel out over all ranks.

A long alltoall still copies twice, but all ranks do so at once and within their caches. One copy needs another process's memory, which [the local stage](local-stage.md) gave up.
Pieces leave part of an output written if a meeting fails. So they are not for a call in place, for Fortran, for Python, or for a program with threads that has not chosen `zero_copy`.

## Long calls between one machine's nodes

Shared memory alone lost to TCP where nodes had spare cores, since only TCP had [side streams](cores-for-links.md). Now a ring can be a link's first stream. On the idle machine, in ms for 7 MB and 40 MB:

| | sum over TCP | the default now | the ring alone | broadcast over TCP | the default now | the ring alone |
| --- | --- | --- | --- | --- | --- | --- |
| 1x2 | 1.81; 9.4 | **2.10**; 10.0 | 1.86; 13.4 | 0.99; 4.6 | 1.07; 4.7 | 0.83; 5.5 |
| 2x2 | 3.8; 17.5 | 4.1; 17.5 | 3.6; 21.7 | 2.2; 10.1 | 2.2; 9.7 | 1.7; 10.6 |
| 1x2, 4 ranks a node | 4.8; 23.7 | 5.1; 23.5 | 4.9; 28.1 | 3.8; 20.6 | 3.6; 19.7 | 3.0; 16.1 |
| 1x2, 12 ranks a node | 9.4; 40 | 9.6; 43 | 9.2; 48 | 5.9; 29 | 5.5; **32** | 5.0; 30 |
| 4x4 | 16.3; 83 | 13.3; 72 | 12.8; 85 | 8.0; 44 | 7.3; 40 | 9.2; 50 |

That is 0.82 to 1.16 of TCP's time. On eight cores, 1x2 with two ranks a node took twice as long with streams as without. So a node asks for them only with three cores to spare, and on 4x4 above both columns are the ring's.

Only a launcher that starts all nodes chooses memory. Across machines, one link in memory would make a node take all its links for fast ones.

## What is missed, and the floors

| row | what was tried | floor |
| --- | --- | --- |
| A sum within a node | It is a meeting already. | A barrier's 1.06 us, which is a cache line from each rank to each other. Open MPI's barrier takes as long. |
| 47 kB within a node | An exchange still copies all its input in. Only pieces skip a rank's own block. | Two copies against MPI's one. The busy machine gave 0.2 to 0.4. |
| Sums, rooted calls and MITgcm over TCP | No third wave, and keeping the node. | Data and commit are four writes in a row on 2x2, of 5 to 7 us each, where MPI makes two. A prototype with Gridcast's frames and no recovery took 34 us against MPI's 23, which is 1.5. A rooted call has the same commit, and MPI none. |
| A sum in shared memory | Polling the rings eight times for each look at the poller, with the reader's index cached: 17.6 us before and 18.0 after. Not kept. | A lone rank's call takes 4 to 5 us with no link at all, which is the aim already. |

Only a second executor that replays a repeated call could come near those floors. A call's profile is flat: in a lone rank's, the clock has 5%, the mask of signals about 7%, the count of threads about 6%, and no function of the library's 3%.
Plans are cached already. So that executor would have to stand in for the session, the commit, the router and the link's session too, and hand a half-done call over at any surprise. **It was not built.**

Nor were these, for lack of time:

- **No census for an `alltoallv` that repeats its counts.** One rank's counts may change alone, so it needs a commit that can begin again with a census. Within a node it meets, and has none.
- **Datagrams.** A prototype's floor on loopback was a third lower. They were not tried on the kernel's links, or with loss.
- **A short request that moves behind computing.** One that follows a long gap gives the node to the progress thread at once, as before. Amid quick calls it still waits up to 2 ms for that.
- Meetings for requests, halos and custom operations.

## What keeping the node costs

The first relay or message after a quiet second may wait up to 6 ms, where it was 2. After that the old gap of 0.25 ms applies.
