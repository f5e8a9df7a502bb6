# Verdicts on batches, checkpoints, moves and the new wirings

Each of these was built and tested alone. An independent check, by someone who wrote none of the code, listed [what they promise](../../audit/PROMISES.md)
(R7 to R9, K and G), and wrote a model that uses them all at once (`audit/steps`). Every rank was a process, and recorded what it got, saved and was given back.
Nodes were killed, paused, cut off, restarted and retired, and links were spoiled. The host had 32 cores, and a load of 70 to 500.

| commits | jobs | faults | breaches |
| --- | --- | --- | --- |
| `4a888813` to `017e26ed` | 211 | 3,635 | The seven below |
| `017e26ed`, 32x33 with a column of spares, four ports and checkpoints | 1 | 6, and a retirement | None. It made only two timesteps, both batches, seven saves and three restores. |
| `5319a9cd`, after the fixes, with 19 earlier jobs again | 67 | 1,323 | None |
| `82b8e9c6`, with fresh seeds | 40 | 624 | Only the seventh, in three jobs, and on leaders alone |
| `7691c10d`, after the last fixes, by a second checker, at a load of about 30: seeds 400 to 403, and the 8 jobs of breaches 1 to 6 | 69 | 1,064 | Only the seventh, on seven leaders of `wiring-threads-401` and `wiring-local-402` |

Faults are those of the event logs, so kills by a signal or at a named point come on top. **No job gave a wrong or partial result, two outcomes or a link conflict,
and none lost a checkpoint that it had to keep.** The new checks caught all 36 forged records. *Held* means that no breach showed in what was tried, and no more.

| promise | verdict | what was tried |
| --- | --- | --- |
| 1 to 8, on four ports, link threads and crowded nodes (G6) | Held | The older families of jobs with those settings. Calls on link threads had 3 to 8 MB. |
| 2, memory | Held by a node's total, and not by the audit's measure | Breach 7. |
| 9, runs | Not tried again | |
| 10, spares, moves and retiring (R1 to R9) | Held after fixes | Breaches 2, 3 and 5. Two nodes retire and are repaired in each such job, during its other faults. |
| 11, checkpoints in memory (K1 to K4) | Held | Deaths in saves and restores; six whole rows or columns in turn; a machine's power. |
| K7, numbers | **Weakened** | Breach 4. |
| 12, batches (G1 to G3) | Held | Deaths and takeovers inside; requests; ranks that abandon, differ or save. Float sums had the same bits inside and outside. |
| G4, deadlines and memory in a batch | Not tried | |
| 13, on disk (K5, K6) | Held after fixes | Breaches 1 and 6. Jobs killed outright, then a part removed or damaged, or one machine's disk wiped. |
| K8, rival jobs and bad disks | Not tried | |
| G5, exact sums | Held | Terms near 1e300 that cancel across ranks, against `math.fsum`, through takeovers, in batches and on rows. |

## Breaches

1. After a stop at a checkpoint, the launcher sent SIGTERM as soon as one rank had exited, so the others lost their exit handlers. Fixed in `61170622`.
2. Nodes that held one another's ranks never got their own back, though spares were idle. Fixed in `d0a77e18`.
3. A moved node's local rank got `restore_needed` from the save, and `moved` only from its next call. Likewise.
4. While a restore is needed, `next_sequence()` is not the number of `restore()` or `start_over()`, and differs between ranks. That was first only documented.
   It now gives the number of the next call that can succeed, from when the rank has had `restore_needed`, and the check asks after failed restores again. One number cannot also be that of
   a further failing call: ranks make different numbers of those, and to give them the restore's number would give that two outcomes.
5. **A hang.** Once an idle spare with several ranks had retired, the launcher never restarted any node again. Fixed in `d0a77e18`.
6. A save that was refused inside a batch, on one rank, removed the folder that the others were writing. Their next right save was then refused. Fixed in `d915df32`.
7. **Open.** A leader's peak resident size has grown since `82ee616`: from 39 to 80 MiB with six ranks of 14 MiB each, and from 72 to 120 with three of 35. It now maps its local
   ranks' copies, so those pages count twice, as the manual now says. [A node's real total](#a-nodes-real-memory) has changed far less. `memory_is_bounded` is unchanged, and fails in a few `wiring-*` jobs.

## A node's real memory

Two of the jobs of breach 7 ran for 8 s, with one pause of 1 ms as their only fault, three times on each build and both builds at once. Every 0.2 s we summed `Pss_Anon` and `Pss_Shmem`
over each node's processes, which counts a shared page once. Each figure is a run's largest, over nodes and samples, in MiB. Sampling can miss a short peak.

| job | measure | `82ee616` | with shared copies | buffers and one copy of each |
| --- | --- | --- | --- | --- |
| `wiring-local-11`, six ranks of 14 MiB | the leader's resident size | 49, 49, 51 | 87, 93, 95 | |
| | the node's total | 170, 185, 201 | 155, 164, 169 | 168 |
| `wiring-threads-8`, three of 35 | the leader's resident size | 60, 76, 86 | 123, 139, 140 | |
| | the node's total | 130, 164, 179 | 169, 181, 178 | 210 |

So the guess holds for most of the growth: leaders gained about 40 and 60 MiB, while their nodes lost 23 and gained 18 on average. The second job's gain is not explained. With `link-streams` at 0 it had
196, 207 and 212, so those are not the cause. The jobs run for a time and not for a number of calls, so a faster one may meet more of its largest buffers. No total came near the audit's allowance,
which adds 48 MiB a process to the last column, so this is no known issue. The audit still counts by process.

Later, the leaders' mappings were sampled in one run of four `wiring-threads-*` jobs. The largest leader, of two ranks, held 81 MiB: 47 private, 12 of programs and libraries, 4 of its own shared
window, and 17 of its local rank's copies. Only the last is counted twice. One real growth was found in the code: the pool of spare packet buffers had gone from 8 MiB to 24, which fits the 18 above.
It is 8 again, with 3 more for each link thread. A leader of six ranks can still pass the audit's allowance by the copies alone. Unmapping those after each call would free no memory,
and would cost a page fault for every 4 kB of the next.

## The checker's own mistakes

- It first named a save by `next_sequence()`. Through breach 4, that looked like restores of different checkpoints. In each of the four records all ranks had the same save.
- It blamed a launcher that it had killed for leaving a temporary folder.
- One job hung after a launcher got SIGHUP, which Gridcast never sends by itself. That came within a second of the end of the shell that had started the audit, while the launcher was stopped.
  The job has passed twice since. Its record shows that the wait was the documented one: that launcher ended its ranks and left, the job had no spare, and the other three said so, printed the command that brings
  the machine back, and waited for it. The audit's plan had no such step. **Who sent the signal is still not known.** It reached only the launcher that was stopped, in or just after its 0.1 s. The kernel's SIGHUP to an
  orphaned group with a stopped member would have reached all four, which shared a group. Stopping a launcher 2,000 times gave it none.
- On that hang, the audit ran `gridcast status` outside the job's network namespaces, where their addresses mean other hosts. It no longer does.

## Not covered

A power cut that loses unsynced writes; `--racks`, `--retire-below`, `--rank-timeout` and `gridcast stop --at-checkpoint` (the signal was used); NaNs and infinities in exact sums;
any language but C++. A lost checkpoint is excused whenever the lost holders lie in no one row, column or machine, as often happened under fast faults.
The host was too busy for a node's ranks to settle calls without their node: that happened for 22 ranks' calls in seven jobs made for it, so that path is all but unchecked.

## Changed tests

Four fault tests were changed after they had failed, and the check read each change. All four stand.

| test | why it is as strict |
| --- | --- |
| The tester's `may_stop()` | It excuses only a node whose processes have ended, and only once ranks have agreed to stop. |
| The tester's subgroups with spares | They are drawn from the whole roster, which is what any success in such a job has. |
| `PowerCuts.AtEveryStepOfASave...` | It still restores every distinct image. Its guard now counts cuts, and wants an image for each confirmed mark. |
| `TwoAnswersOfOneNode` | It ignores only the node's own warning of its eviction. |

The second checker read the tests' changes from `e0d0813b` to `f3421728`, and none is weaker. `tests/bindings/checks.c` now gives 6 as an unknown operation, since 5 became `GRIDCAST_EXACT`.
That is still the first number past the last valid one, and the same refusal is due.
