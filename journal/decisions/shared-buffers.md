# Buffers that a node shares, and what a node holds

**The problem.** A node of four ranks passed over a broadcast's byte seven times and a sum's fifteen, and each rank held its own copy of one result.
The target's root had no slack under its 2 GB. All times below are from a machine with a load of 20 to 80 on 32 cores.

## One result for a node

The node begins a call only once all its ranks have made it, so writing a shared result is safe if all name it. That is why the name is part of the call's signature, and the communicator must hold whole nodes.
Failures are the hard part. A missed deadline or a death reaches one rank while another has yet to call, and still reads the last result.

| way to zero after a failure | why, or why not |
| --- | --- |
| Hold the failure back until all the node's ranks have called | A deadline would wait for the late rank, and ranks may make different numbers of calls that give `restore_needed`. |
| Return at once, and let the last rank zero it | The first would see its buffer change after its call had returned. |
| **Each rank maps zeros over its own read-only view, until its next success** | Every promise holds for each rank by itself, and nothing is written. |

That leaves old bytes in the memory, so an allgather clears absent ranks' blocks after a failure. The node writes through a second mapping, which its leader's resident size counts too.
One mapping and `mprotect` would not, but an earlier request could then see its input change. It was not built.

A call knows the library's memory by its address, so `Call` is unchanged and the bindings only allocate. A directory in the node's shared file lets a rank open a result with no message, as a newcomer must.

A rank can take its buffers back from a stopped node, which may wake and write on. So it maps an allocated buffer privately over itself, which is one system call and no copy.

**What I nearly missed.** Replayed batches let each rank keep short results and write them into its own output. With a shared result, a rank died of `SIGSEGV`. Such calls are now always heard by spares, and so are fences.

| the main job on 2x4, four ranks, full size: CPU seconds of three timesteps, in turn | `05d548f0` | private buffers | shared | ratio |
| --- | --- | --- | --- | --- |
| At a load of 70 to 80 | 11.8, 11.8, 11.8 | 12.1, 11.9, 11.1 | 7.2, 7.7, 7.6 | 0.61, 0.65, 0.65 |
| At 55 to 75, with other work on packets and plans merged | 11.5, 12.0, 13.7 | | 6.8, 7.1, 7.1 | 0.59, 0.59, 0.52 |

The aim was 0.6, so it is met only just. What is left is about 40% wake-ups, and 14% each for adding, writing results and checksums. Adding four inputs in one pass was not tried.
One node of 32 ranks holds a result of 256 MB in 257 MB of shared memory, and 297 MB in all. With `SHARED_BUFFERS=1`, 0 of 3,000 schedules of all families failed.

## What a node holds

`workloads/replay.toml` on 3x4 at full size, with one death. These are peaks of the sum of `Pss`, sampled four times a second, in one run each. The root with one rank held:

| MB | before | now |
| --- | --- | --- |
| The state, its confirmed image, and the confirmed and the next copy of its partner's | 1,024 | 1,024 |
| The draft of its own image | 256 | 64 |
| Buffers: broadcast 256, sum 256, scatter 64 and 7, gather 16 and 2 | 601 | 601 |
| Touched pages for the next scatter's blocks, before they go to a file | 55 | 55 |
| Code, rings, plans, and file pages that a newcomer has fetched | 46 | 31 to 46 |

The draft was needless, since a blocking save keeps the state still. So an image of 32 MiB or more now goes in four pieces, as a stand-in's did, and is packed after the commit.
That costs three more commits and one more copy in each save, which were not timed. With every image in pieces, 0 of 1,500 replay schedules failed.

| MB | root | other nodes | stand-in | idle spare |
| --- | --- | --- | --- | --- |
| One rank, before | 1,982 | 1,825 | 1,883 | 1,818 |
| One rank | 1,775 | 1,635 | 1,838 | 1,814 |
| One rank, shared results | 2,031 | 1,635 | 1,837 | 1,297 |
| Four ranks, before | 2,495 | 2,350 | 2,546 | 2,333 |
| Four ranks | 2,298 | 2,165 | 2,360 | 2,330 |
| Those, less three ranks' buffers of 256 MB | 1,530 | 1,397 | 1,592 | 1,562 |
| Four ranks, shared results, with all ranks' buffers | 1,843 | 1,775 | 1,967 | 1,043 |

- With one rank, a shared result only costs the root 256 MB, since its input lies apart.
- A root that is also a stand-in would hold about 1,980 to 2,000 MB with one rank. That is calculated, and is why saves beside stand-ins have 16 pieces.
- With four ranks the benchmark runs a timestep in two parts, so a rank holds 256 MB of buffers at a time, and not 512.
- Three quarters of the four ranks' gain needed a change to the benchmark. Its local ranks have a second thread, so the library copied their states. They now decline that.
- Checkpoints on disk, saves by request and programs with threads still hold five states.

## Short sums of ranks that share cores

Twelve ranks on eight cores [seemed 15 to 30% slower](crowded-ranks.md) than in `05d548f0`. They made the same system calls, and used 6% more CPU in one profile.
In turns of 4,000 sums of 8 B, the medians were 217 to 279 us against 168 to 240 in one sitting, and 254 to 285 against 247 to 294 in the next. So it was small, and within this machine's noise.

The real cost was that such ranks never met, so the node woke each in turn. They now sleep in the meeting, and the last to arrive wakes all at once.

| medians of four runs in turn, us | `05d548f0` | now |
| --- | --- | --- |
| 8 B | 194 to 221 | 100 to 108 |
| 2 kB | 179 to 247 | 104 to 139 |
| 8 B, if one rank always makes requests, so that none meet (three runs; means) | 269 to 371 | 319 to 387 |
