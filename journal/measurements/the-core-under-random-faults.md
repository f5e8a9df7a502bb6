# The core under random faults

An independent check of `b82bf671`, on real processes. The host had 32 cores, and a load of 60 to 120. The verdicts are a model's.

**Method.** Seeded jobs of 3 to 25 nodes ran for about half a minute each. Each rank compared every output with its formula, and recorded the outcome and digests of what it sent and got.
A separate checker held the records to one outcome, one holder, same bits, order, told changes of members, explained evictions, the newest checkpoint, no link conflicts, no crash and no hang.
It objected to each of five doctored records. Float sums were compared only with each other. The scripts are not in the repository.

| | count |
| --- | --- |
| Jobs | 235: 114 emulated, 174 with checkpoints in memory, 102 with several ranks a node, 57 on several network namespaces |
| Calls, counted on each rank | 2,701,925, with 635,750 exchanges, 306,346 batches and 117,121 saves |
| Restores, counted once | 1,699 |
| Kills | 1,476 of a process, 117 more beside a pause, and 107 of a row or column |
| Pauses | 369 short and 145 long |
| Requests to retire | 347 |
| Faults of a machine's network | 143 cuts and outages, and 54 spells of loss, a wrong MTU or a slow port |
| Faults of a link, by the launcher | 1,213 |

About fifteen jobs that met mistakes of the client or checker are not counted. One of those first showed the second bug below.

**Result.** These jobs had no wrong result, and lost no checkpoint to a single fault. Eleven broke a promise:

| jobs | what |
| --- | --- |
| 5 | [A skipped call blames a hidden barrier](../bugs/skipped-call-blames-a-hidden-barrier.md). Later jobs excused that. |
| 3 | [A skipped call's refusal hides a needed restore](../bugs/skipped-calls-refusal-hides-a-needed-restore.md) |
| 2 | [A newcomer joins a batch behind its row](../bugs/newcomer-joins-a-batch-behind-its-row.md). Only one hang was traced. |
| 1 | [A death before a move aborts rank 0](../bugs/death-before-a-move-aborts-rank-0.md) |

Reading found [a wrong sum](../bugs/skipped-call-matches-one-in-another-batch.md), [a restore out of step](../bugs/restore-takes-a-skipped-calls-number.md) and [a relay that drops data](../bugs/a-relay-beside-cuts-drops-data.md).

**An earlier checker,** with new seeds, added halos, exact sums, wrong calls, deadlines, memory, disks, named runs and exit codes. It ran 71 jobs, with 86,422 collectives and about 400 faults.
It objected to two, both for an exit code of 1 after many deaths. One is as the manual now says. The other, where it expected 137 after faults at the very end, was not traced.

**Not tried.** C, Fortran, the MPI drop-in, security, speed, more than 32 nodes, and the packets' heap under a `ulimit`.

## Again, at `c984add1`

Another independent check ran that load and checker with new seeds: 66 jobs, 470,485 calls, 617 faults and 287 of links, and 172 restores. It found no breach.
It left out three jobs that stood still because it had given checkpoints to a load that never restores. Three of its own 61 random programs of batches got `mismatch`, which was not traced.
