# Verdicts on the core under faults

An independent check ran real jobs on one shared host of 32 cores, whose load was 60 to 100. Each machine was a network namespace. Every rank wrote down digests of all that it sent and got.
A checker that shares no code with the library held those against the promises, and against a run without faults. It is not in the repository.

| jobs | code | count | collectives | calls by ranks | faults |
| --- | --- | ---: | ---: | ---: | ---: |
| The earlier mix, with disks and named runs | `16d74477` | 170 | 197,808 | 1,488,995 | 1,083 |
| Thin meshes and tori, spares in the middle, up to four ranks a node, batches of up to 400 calls, whole rows and columns killed. In 186 of them, checkpoints may have deadlines. | `16d74477` | 196 | 289,359 | 2,852,155 | 2,625 |
| States of 10 MB or more, with emulation off | `16d74477` | 8 | 5,233 | 49,260 | 99 |
| Only checkpoints in memory, after the restore had changed | `9c591c62` | 47 | 56,595 | 467,426 | 1,006 |
| All | | 421 | 548,995 | 4,857,836 | 4,813 |

Calls and collectives include those of the runs without faults. The faults are 2,252 kills, 875 exits, aborts and exceptions, 614 pauses, 304 retirements, 222 strikes at the last node, 151 late ranks, 117 abandoned calls,
126 lost or interrupted machines and disks, 95 cuts and 57 stops. Some strikes found their victim gone. The launcher's own faults of links come on top, and were not counted.

A second program checked every byte in and around its own buffers, in 238 jobs on `16d74477`. It had elements of 1 byte to 256 KiB, buffers that overlap in any way, shuffled communicators, batches and deadlines of under 9 ms.
Of its 703,028 calls 73,645 failed, under 58 kills and 728 faults of links. No byte was wrong.

## Verdicts

| [promise](../../docs/promises.md) | comparisons | verdict |
| --- | --- | --- |
| 1. One outcome | 3,018,985 outcomes, 8,783,530 blocks | Held |
| 2. Nothing partial | 603,194 failed calls | Held. Memory was held only to 400 MB a rank. |
| 3. Exactly once | 2,411,826 checks of reductions, 210,435 absent blocks | Held |
| 4. Same bits | 132,332 against another run, 247,128 exact sums | Held |
| 5. Order | 2,852,281 | Held |
| 6. No silent shrinking | 5,324 changes of members | Held |
| 7. One map | 24,097 counts of conflicts, 1,679 returns | Held |
| 8. No hangs | 1,882 mismatches, 8,508 refusals, 1,595 missed deadlines | Held, but for one blame that is unsettled |
| 9. Runs never mix | | Not tried |
| 10. Spares | 341,860 calls with every holder | Held |
| 11. Checkpoints | 3,030 restores, 743 failed saves, 101,864 steps against a run without faults | Held in these jobs. **Broken by the cases below.** |
| 12. Batches | 588,274 calls in them | Held |
| 13. Disks | 29 restores by a new job | Held, on little evidence |

The bindings, the drop-in, security, the tools' reports and speed were not tried.

## The 24 flagged jobs

Three are in two rows.

| jobs | flag | cause |
| ---: | --- | --- |
| 14 | A punctual rank is called late. | The checker's allowance of 0.3 s is longer than the deadline of 60 ms. Each blamed rank had called in the deadline's second half or later. |
| 1 | Likewise | **Unsettled.** The rank noted its call 14 ms after the first. It may have waited for a core between its note and its call. |
| 3 | The job did not end. | The check's own deadline was shorter than a save or a sum, which was repeated for ever. |
| 2 | A healthy node is evicted. | It was behind a lost row of a mesh, as documented. |
| 1 | Likewise | Its machine had been interrupted. |
| 1 | Exit code 1 | A machine stayed away, as documented. |
| 1 | Likewise | All nodes had been restarted past a checkpoint in memory, as documented. |
| 1 | Likewise | A rank died after the last call, which is a known issue. |
| 1 | Likewise | Restarted ranks waited in `join()` after others had finished. The first failure's code is lost. It was not repeated, and has no test. |
| 1 | Exit code 5 | A late restart replaced the first failure's code, which is a known suspicion. |
| 1 | Exit code 26, where 137 was expected | The earlier death had been made good. By the log, the job never got going after this one. |

## What reading found

- [A row that dies in turn takes half a mesh](../bugs/a-row-that-dies-in-turn-takes-half-a-mesh.md)
- [A move opens the torus under its copies](../bugs/a-move-opens-the-torus-under-its-copies.md)
- [Partners avoid a row that no job outlives](../bugs/partners-avoid-a-row-that-no-job-outlives.md)
- [A split stands though some have given it up](../bugs/a-split-stands-though-some-have-given-it-up.md)
- [`abandon()` waits on a communicator of a later era](../bugs/abandon-waits-on-a-communicator-of-a-later-era.md)

These held: a takeover with 6,000 communicators, or with names of 3 MB; a batch of 140,000 calls; subgroups that are called for again by name after restarts; and nine returns home after two thirds of the nodes had died in turn.

## Leads with no test

- By calculation, partners also avoid a machine whose loss no job outlives. On a 1x9 mesh with three machines and three spares, node 3 alone would then take a checkpoint.
- `--random-faults 13 --fault-kinds restart --fault-gap 200ms` lost the majority of a 3x3 torus, both times, though the mix promises to leave one.
  It allows a node 5 s to come back. That is probably too little for one that has died twice, and must first run steadily for as long.
