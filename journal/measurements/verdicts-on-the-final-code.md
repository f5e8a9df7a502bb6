# Verdicts on the final code

An independent check, by someone who wrote none of the library, its tests or its audit. It shares no code with them, and
is not in this repository. It goes by the brief and the manual. The numbers are those of
[the promises](../../docs/promises.md). The brief's four promises are 1, 3 with 4, 5, and 7.

## How it checks

One script chooses the calls, and five clients make them: in C++, C, Python, Fortran, and plain MPI under `--mpi openmpi`.
Each process writes down a call before it makes it, and then the outcome, with CRC-32s of both buffers. A judge makes
every rank's input again, and works out every result with NumPy.

- **Inputs** are smooth fields with noise and 40% land, which is zero, 1e20 or NaN, of 8 bytes to 11 MB. Most sums are
  exact in any order, so they are compared bit for bit. Sums with full mantissas are held to their rounding, and to the
  same bits on all ranks and in every repeat. With checkpoints, each result goes into the next input and the state.
- **Jobs** have up to 18 processes on up to 12 nodes, as a mesh or a torus. Each draws its features at random, so they
  come in pairs. Coded jobs have emulated links of 50 to 200 Mbit/s. The few with the longest calls have 1 Gbit/s.
  Three jobs in ten are held to three cores, and some have a second thread.
- **Faults.** The kernel kills or stops a process 1 µs to 20 ms into a chosen call: any call, a gather or a reduce at its
  root, a call within a node, or a newcomer's first calls. Others die at a named point of a protocol. Links are cut,
  reset, damaged, slowed and stalled, and nodes are cut off. Named runs on three launchers lose one or all of them, with
  or without a disk. Nodes are retired, and runs stop at a checkpoint.
- **Load.** The machine has 32 cores, and its load average was 50 to 180 from other work.

## Runs

**No result was wrong, no two ranks had different outcomes, and no job hung.** The last row is the final code, with new
seeds. A call is counted once for each rank that makes it.

| commit | seeds | jobs | calls | results worked out again | breaches |
| --- | --- | --- | --- | --- | --- |
| `4d5f0272` | 0 to 11, 100 to 150 | 63 | 653,257 | 559,332 | One, of the manual |
| `daa16ec8` | 1000 to 1111, ten from 2002, 3000 to 3060 | 183 | 1,491,318 | 1,267,517 | None |
| `56dbc0fa` | 4000 to 4110 | 111 | 903,602 | 775,689 | None |
| **`9facad7b`** | 5000 to 5192 | 193 | 1,801,192 | 1,550,774 | None |

**The breach.** The manual said that a failed Fortran call leaves its output as it was. With buffers from `allocate`, the
library zeroes it, on purpose and as in the other languages. The manual now says so.

All figures below are of the last run, which had these faults:

| of | faults |
| --- | --- |
| Processes | 567 kills inside a call: 185 of a gather's or a reduce's root, 25 within a node and 25 of a newcomer. 35 more were armed at a named point. 247 pauses under 2 s, and 86 of 4.5 s. 10 retirements. |
| Links | 323 cuts, 154 resets, 152 stalls, 137 damaged and 118 slow. 27 nodes were cut off. |
| Launchers | 46 kills of all at once, 6 of them with a disk emptied. 14 of one alone, 5 with its disk. 4 stops at a checkpoint. |

## Verdicts

| promise | verdict | behind it | not tried |
| --- | --- | --- | --- |
| 1. One outcome | Held | 290,885 collectives compared across ranks. No success came before all members had called. | Uneven blocks, halos, types other than doubles |
| 2. Nothing partial | Held | After 16,376 failed calls, inputs were intact and outputs as documented. No output changed after its outcome, or past its end. 149,699 results were shared. | Bounds on memory, exits in a call, custom operations |
| 3. Exactly once | Held | Each sum was that of the members that it named, and absent ranks' blocks were untouched. | Operations other than sums |
| 4. Same bits | Held | 85,221 float sums. 31 jobs had the states of a twin with no faults and no coding, at every timestep. | Other numbers of machines |
| 5. Order | Held | Numbers were consecutive, but for saves and restores. Of two requests, the second never succeeded first. | |
| 6. No silent shrinking | Held | 4,286 `membership_changed` and 3,232 `root_gone`. 23 jobs had only bad links and short pauses, and lost no member. | Dropped requests |
| 7. One map | Held, as far as clients see it | 282 `evicted`, with no second history. 336 C++ ranks on emulated links counted no conflict, by the library's own counters. | No majority, exact halves, `isolated` |
| 8. No hangs | Held | 4,980 `mismatch` and 1,215 `deadline_missed`. Collectives gave them alike, and named the rank whose size differed. | Refusals, and whom a deadline names |
| 9. Runs never mix | Not tried | | |
| 10. Spares | Held | With checkpoints, no success lacked a rank. 637 ranks moved. | Spares without checkpoints |
| 11. Checkpoints | Held | 2,155 saves. 5,952 restores gave a state that had been saved: the newest, or after a double loss one no older than the last flush. 2 jobs in memory ended with `state_lost`, each after two nodes were lost together. | `start_save()`, restores with no death |
| 12. Batches | Held | 91,486 batches, with 449,704 provisional results, all exact. None succeeded after a call in it had failed. | Calls that disagree, claims by other threads |
| 13. Disks and named runs | Held | 34 named runs, 28 of them on three launchers, all finished. None went back past a flush. 242 newest, kept and archived checkpoints were read back, and each was one timestep's state. | Unsynced writes, going back on request, standbys |
| 14. Messages | Held | Each of 44,999 was the one sent at that point, so none crossed a change or a restore. | Wildcards, several in flight, one across a save |
| 15. Replay | Held | 74 jobs. All 10 whose one death had to be replayed failed no call. In 13, one element of a long sum depended on the process, and no rank got a result without its own. | `rank-timeout`, a record that overflows |
| Coding changes no bit | Held | 100 jobs, of which `status` said `Compressed` in 97. Those in C++ sent 45% of their bytes. | Real links |
| Short calls within a node | Held | 158,209 met in shared memory: 49,721 in batches, 48,446 in jobs with checkpoints, and 107,342 in jobs with deadlines. | |
| MPI over the grid | Held | 22 jobs and 280,256 calls, all exact. No plain job that lost a rank gave 0, and 13 named ones finished. | MPICH, `mpirun`, `--prepare` |
| The main job on 1,024 processes | Not tried | [The target](target.md) has others' runs. | |

### Jobs with each pair of features

| | coding | messages | shared | kept | within a node | named | batches | deadlines | MPI | Python | Fortran | C |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| replay | 39 | 22 | 39 | 27 | 22 | 10 | 36 | 24 | 0 | 12 | 14 | 17 |
| coding |  | 41 | 52 | 22 | 37 | 18 | 42 | 38 | 12 | 15 | 20 | 19 |
| messages | 41 |  | 44 | 26 | 33 | 18 | 37 | 30 | 11 | 19 | 16 | 13 |
| shared buffers | 52 | 44 |  | 32 | 37 | 12 | 51 | 41 | 0 | 19 | 23 | 18 |
| kept checkpoints | 22 | 26 | 32 |  | 23 | 21 | 27 | 22 | 0 | 12 | 15 | 13 |
| within a node | 37 | 33 | 37 | 23 |  | 20 | 32 | 31 | 11 | 17 | 10 | 16 |
| named runs | 18 | 18 | 12 | 21 | 20 |  | 11 | 9 | 13 | 8 | 4 | 5 |

An MPI program has no replay, shared buffers or kept checkpoints. A message or a call within a node rules out a replay,
so jobs that have both make those in only two timesteps of twelve.

## Whether it can fail

- **Forged records.** In the first jobs of each run, one value at a time is changed: a bit of a sum, a message or a
  restored state, a member, a status, a number, or a failed call's output. The judge objected to all 79.
- **A bug in the library.** With the input left out of a call's digest, four of six jobs showed a replayed sum that lacked
  the newcomer's input.
- **What it missed.** Another check found three bugs in short calls that these commits had until `b2da4b93` and
  `776e73ac`. They need a restore with no death, a batch that has failed before a rank begins it, or a pattern's name
  that is used again for other messages. This check did not notice them.

## Its own errors

Twenty jobs were flagged. Apart from the Fortran outputs above, each flag was the check's fault, and the check was mended.
It had not known that a save takes several numbers, that a replayed restore bears its save's number, or that a batch has
no root. It compared the inputs of calls that followed a failure in their batch, and once took a killed batch for the one
before. It took a flush to cover the highest timestep ever saved, and not the newest save. Its C++ client aborted on a
`JoinError` after `state_lost`, and it once overlooked its own kill of an MPI rank.

## The project's own checks

| check | commit | result |
| --- | --- | --- |
| `audit/run --small --chaos 1 --seed 9100`, for the `quick`, `coding`, `mixed`, `steps`, `post`, `replays` and `wiring` families, and `mpi-quick` | `daa16ec8` | No breach in 72 jobs. A time limit then ended it, before its last jobs and its comparison of bits between jobs. |
| The same, for the remaining `wiring` jobs and `piece-struck-*` | `daa16ec8` | No breach in 6 jobs with 102 faults, or in the 2 pieces. |
| `tools/bad-weeks --first 7800 --count 2` | `daa16ec8` | Both passed, and waited at most 15.5 s. A first try failed, since the build lacked the test's own `libsync_hangs.so`. |
| `tools/bad-weeks --first 7810 --count 1` | `9facad7b` | It passed, and waited at most 15.1 s. |

## The main job on 1,024 processes

These two were run afterwards, once each, on `21fb5329` and 32 otherwise idle cores. They are no independent check: the benchmark judges its own results.

| command | median; slowest, over the bound | wrong results, split outcomes and conflicts |
| --- | --- | --- |
| `make run` | 1.072; 1.107 | None |
| `gridcast bench workloads/faults.toml --scale 10`, with a pause of 2 s, a death, a cut and a restart | 1.119; 1.506 | None. It missed 2 windows of 10, and was at most 1.13 s behind. |
