# Independent checks before and during 0.5.0

None of them had written the code, and their findings are model-labelled. Each find repeated on real processes, and held with its trigger left out. The machine's load was 50 to 130 on 32 cores.
Each mended bug has its file in [bugs](../bugs), and each open one its line in the [known issues](../../docs/known-issues.md).

## Of 0.4.0

| part | found | held |
| --- | --- | --- |
| A record of clients' calls, in C | A move beside the loss of a rack or a machine loses the checkpoint. A nested split hangs a restore. `gridcast_survive()` spins after a return from a batch. | 230 jobs of 3x3 to 9x10, with 1.89 million calls and about 4,900 faults, had no wrong answer. So had a broadcast, a message and a sum of over 4 GiB, a batch of 8.5 million calls, and a job with 706 deaths. |
| MPICH, standbys with MPI, flang and C | Eight, of which three gave wrong answers: a rank runs on after `MPI_Abort`, a receive succeeds with no message, and Fortran restores through swapped pointers. | 21 named MPI runs with standbys under 51 faults, 16 jobs under the drop-in, and 40 jobs of flang. |
| Slurm, systemd, NFS and quotas | Eleven, of which three lost work: Slurm's warning kills wrapped ranks, or reaches MPI ranks twice, and a slow archive takes nothing on NFS 3. | 24 faults and stops on NFS with a standby. |

The record's verdicts, by the headings of [the promises](../../docs/promises.md):

| promise | verdict |
| --- | --- |
| One outcome, exactly once, order, the same bits, changes of members, wrong calls, batches, messages | Held. The bits were compared in 202 jobs, with cuts, spares and batches. |
| Maps, spares and replay | Held, for outcomes. Times, casting votes, link conflicts and whether a death was replayed were not checked. |
| Checkpoints in memory | Broken by the three finds. Otherwise held, through 955 lost rows, columns and racks. |
| Disks, named runs, runs that never mix, MPI, security, memory | Not tried in that record. |

## Of the fixes

| part | found | held |
| --- | --- | --- |
| Messages, states, loaded code and replaced processes | Eleven. Five were wrong answers, of which two are open: a swap by `move_alloc`, and a library that is closed at once. Five were new with the fixes, and are mended. | 92 random runs with deaths, shared results, messages and replay. |
| Going back, archives and copies | Seven, all mended. | 113 random goings back, with 128 power cuts. 87 copies of a live run, and 4 upgrades. |
| `--mpi` and `--prepare` | Ten, all mended. Four were wrong answers and three lost output. | 90 random kills of the real MITgcm and ROMS, about 21,500 cases of datatypes, and 13 scenes of the lease. |
| Replay, moves and the remaking of copies | Five, all open: three lose a checkpoint in memory to a second loss, and two end a replayed job by its deadline. | 55 jobs with 482 kills, 60 retirements and 58 pauses during moves, replays and remaking. 140 jobs with two losses. |
| A record of clients' calls, after most fixes | No broken promise. Two jobs went back to disk after two nodes died at once. | 108 jobs of 3x3 to 7x7, with 975,100 calls, of which 890,347 were recomputed, and 1,465 faults. |
| The key exchange, and the launcher's full folders | [One](../bugs/retire-waits-for-a-note-that-was-never-written.md), mended. | 31,104 odd openings of a link changed nothing. |

The causes of the five open ones, by reading:

- `shelter_lone_images()` moves only images with one holder, but a first loss can make two holders unsafe. It should judge them on the new map, as `make_safe()` does.
- With standard input, rank 0's attendant begins only in its second process, and the survey waits for it.
- `comm_table_recovery.cpp` begins no mending while there is a leaver.
- `Session::advance_replay()` notes a lead only beside a request or a batch, and never for a newcomer.

Leads that were not run: the first of these with racks, the last with `rank-timeout`, a rank that waits for a slow disk in `flush()` and so holds up everyone's mending, a dropped request's Python operation that the attendant destroys, and a mending under `ulimit -v`.

The mends of these finds have had no check of their own. Nor have the rule for earlier releases' records, the scripts for Slurm, or the present rate of a slow link.
