# A verdict for every promise

An independent check, by someone who wrote none of the code, held real jobs to [the list of promises](../../audit/PROMISES.md).
Every rank was a process, and recorded what it sent and got back. Nodes were killed, paused, cut off and restarted with kept,
empty, old and corrupt disks. Links were slowed, spoiled and reset. The host had 32 cores, and a load of 170 to 1,000.

| commit | random jobs | collectives | faults | maps | besides |
| --- | --- | --- | --- | --- | --- |
| `f217a36` | 103 | 375,660 | 2,404 | 3,083 | 26 set pieces; the checker found 26 of 26 forged records |
| `b501808` | 105 | 146,563 | 3,440 | 2,292 | 27 set pieces; 26 of 26 forged records |
| `302ea75` | 4 | 22,812 | 122 | 262 | 3 set pieces |

The counts below are sums over these. **No job gave a wrong or partial result, or two outcomes.** None had over 64 nodes, and the reproducers of earlier bugs were not run.
[A repeat](#the-repeat-after-the-last-change) after the last change to the library ran those, and 32x32.

The list has dropped nothing since it was saved, and has gained nine promises. Three are reworded, and say so: M8 lets exactly half go on, C3 lets a rank that came back
succeed, and M15 no longer lets ranks wait for a stopped leader. L6 stands as it was, though [the documents](../../docs/promises.md) now make two exceptions to it.

*Held* means that no breach showed in what was tried, and proves no more. *Broken* names the tests of the README's
[known issues](../../docs/known-issues.md), without `jobs.`. Unless it says "seen", this check did not itself run that case.
Every entry that the list had at `329e123` is here. A *set piece* is one scripted job or a few. A *reproducer* is the case that first showed an earlier bug.

| promise | verdict | evidence |
| --- | --- | --- |
| A1 | **broken** | Those of E3 and B1. Held here for 2,176,752 outputs, byte by byte. |
| A2, A3 | held | 545,035 collectives. A copy of a running kernel, which was not tried here, could break them, [by a rule that has since been replaced](../bugs/half-the-nodes-restart.md). |
| A4, A6, A11, A12, A15 | held | Part of A1 |
| A5, A7 | held | 1,077,204 checks; 179,060 sums |
| A8 | held | 121,640 repeats in a job and 4,976 across jobs |
| A9, A10 | held | 75,081 failures; guard bytes; 109 buffers of canaries beside a leader that woke |
| A13 | **broken** | An overtaken operation cost its node its place, but [the fix held](#the-repeat-after-the-last-change). What is left is `SharedScratch.one_that_computes_for_long_does_not_hold_up_another`. Held otherwise for 103 orders to sleep for 4.5 s in shared scratch space. |
| A14 | held | 171 lossy, corrupt or reset links, and S2 |
| A16 | held | Elements of 1,200 to 262,140 bytes, as part of A1 |
| A17 | not checked | Two reproducers held in an earlier check. |
| O1, O2, O3 | held | 627,298, 6,326 and 2,570,244 checks |
| O4 | **broken** | `SharedScratch.nor_does_one_that_polls`, and since overtaking was undone `SharedScratch.one_may_wait_for_a_lock_that_is_held_across_the_others_call`. Held here for 41,507 communicators, each on its own thread, with three operations that share scratch space. |
| O5, O6 | held | Outputs watched; a set piece |
| O7 | **broken** | `LostPartner.abandon_needs_no_memory_to_return_though_the_leader_is_stopped`. With memory, 223 calls beside a stopped leader returned in time, where one of `1a84f6e` took 6 s. 79 others held. |
| M1, M2, M3 | held | 508,773, 548,263 and 4,378 checks |
| M4 | held, but see B6 | 766 pauses, of one node or many |
| M5 | held | No rerun in 4,900 counts |
| M6 | **broken** | [Two needless evictions](#every-failure-that-it-saw) were fixed, and did not show in [the repeat](#the-repeat-after-the-last-change). What is left is `SlowPorts.a_node_behind_such_a_port_stays_over_real_tcp`, `FaultsInTurn.a_node_stays_behind_one_that_never_lives_through_a_recovery`, `Unwinding.a_handler_may_wait_for_an_operation_that_reads_a_file`, `Unwinding.an_operation_may_need_another_thread_after_an_exception` and `Unwinding.a_table_may_be_filled_after_an_exception_and_before_its_first_use`. 5,495 checks. Jobs with a timeout of 400 ms are not judged. |
| M7, M17 | **broken** | `Proxies.a_raw_child_does_not_hide_a_death_behind_one`, `SlowVerdicts.a_neighbour_that_keeps_pausing_notices_silence_within_three_timeouts`, `SlowVerdicts.an_only_link_that_passes_only_hellos_is_given_up_within_three_timeouts` and `SlowVerdicts.two_halves_that_no_data_can_pass_between_are_isolated`. Every job here recovered while it had a majority, and none with `evict-silent` off evicted a silent node. The time was not judged, nor the warning looked for. |
| M8 | held, as A2 | 149 partitions. Nor did half go on while one of the rest was only paused. |
| M9, M10 | held | 40 calls that raced an eviction, and one before and after every `rejoin()`; set pieces |
| M11, M18 | held | 11,017 admissions, of which 558 were to a communicator that had lost all its members. No lasting one went missing. A full disk was not tried. |
| M12 | **broken** | `HalfTheNodes.restart_with_the_lowest_among_them_and_the_job_runs_again`. Nor does a job outlive the restart of more than half, or [a power cut of the other half](../bugs/half-refused-after-a-power-cut.md) under launchers. Under the earlier rule, which let either half go on, it held in 152 kills of exactly half, from 1x2 to 4x4, some while the halves were cut apart or the other was paused. |
| M13 | held | 2,293 checks; 3 set pieces |
| M14, M16 | held | A set piece each |
| M15 | held, but see O7 | 51 stopped local ranks. 328 calls of `test()` and `wait_for()` beside a stopped leader returned in time. |
| M19 | held for nodes | Every node came back. When a link is taken back was not checked. |
| M20 | **broken** | `FaultsInTurn.members_that_keep_pausing_among_other_faults_delay_nobody_for_over_40_s`. Here 21 jobs with stalling nodes or flapping links, some beside one member that kept pausing, had an outcome every 20 s. |
| M21 | **broken** | `WorstSignal.does_not_silence_a_node_if_it_interrupts_malloc`. Held with a fifth of the links slow. |
| L1, L2 | held | No conflict in 177 and 2,295 ranks' counters |
| L3 | held in part | The sockets of a 4x4. A 32x32 job ran in the repeat. |
| L4, L7 | held in part | A set piece. Of L7, only the order within a node was checked. |
| L5 | was **broken**, seen; fixed since | Held on 46 ranks with long calls. But two leaders [passed the check's allowance](#every-failure-that-it-saw), and three more in [the repeat](#the-repeat-after-the-last-change). [Padding was the cause](../bugs/padding-fills-memory.md) where it showed again. |
| L6 | **broken**, seen | `BlockingCall.copies_nothing_beside_another_thread`: a sum of 64 MB took 131 MB more, and 7 on `1a84f6e`. Not seen: `Unwinding.an_exception_costs_no_copy_of_what_the_program_changes`. |
| L8 | held | Four jobs in ten forced algorithms. The warning was not looked for. |
| L9 | **broken**, seen | `UnusualProcess.costs_its_node_no_memory_for_each_subgroup_that_it_has_closed`: 15 to 18 bytes each. Not seen: `UnusualProcess.nor_does_it_if_those_failures_differ`. Descriptors and threads did not grow. No job ran for over 4 minutes. |
| H1 | **broken** | Those of O4, M6, M7, H8 and B4. Held in 212 jobs, but for one that [the host starved](#every-failure-that-it-saw). |
| H2, H3 | held | 2,025 mismatches and 2,335 refusals |
| H4 | **broken** | `Communicators.a_late_rank_is_named_though_every_survey_is_slow`. Held here in 915 checks, in which an unnamed late rank is a breach. |
| H5 | held | 1,566 checks |
| H6, H7 | held | A set piece each |
| H8 | not checked | With no deadline, see `Communicators.they_hear_of_it_beside_threads_that_never_will`. |
| C1, C4 | held | 30,471 and 201,510 checks |
| C2 | as for A, O, M and H | Every communicator's record is judged alike. |
| C3 | held | 22,310 checks. 6,507 subgroups opened with a rank that had come back, and each of 553 failures had its cause. |
| E1, E4 | held | Set pieces, and faults while leaving |
| E2 | **broken** | `LeavingOrDying.a_rank_dies_though_another_thread_has_just_let_go_and_exit_is_not_hooked`. Held for 142 orders to exit or `exec` in mid-job. |
| E3 | **broken** | `Unwinding.a_helper_thread_does_not_begin_a_call_on_a_destroyed_buffer`, `Unwinding.nor_does_one_that_is_zero_copy`, `Unwinding.so_is_a_throw_by_a_library_that_carries_its_own`. Held for `exit()`, `exec`, 4,355 throws beside an open custom operation, and 201 that destroyed its table. `1a84f6e` gives wrong sums in such a job. AArch64 was not checked. |
| E5 | held | 42 forks |
| E6 | not checked | [Its bug was fixed](../bugs/throwing-signal-handler-hangs-a-rank.md). See M21. |
| E7 | held | 5,271 endings of processes |
| J1, J13 | held | 26 orders to `_exit(0)` and 19 to exit with 0 in a call, by hand or under the launcher. `1a84f6e` fails such a job. |
| J2, J3 | held | 98 launchers' codes; 211 jobs left nothing |
| J4, J5, J9 | held | Set pieces on one machine. A slow reader was not tried. |
| J6 | held | Two jobs in one network namespace |
| J7 | held | 10 killed and 10 frozen machines, 5 killed and 8 stopped launchers, and 19 resets. All shared one clock. |
| J8 | held for settings | A set piece. Differing sources were not tried. |
| J10 | not checked | Both were used, and their logs were not compared with what was asked. |
| J11, J12 | not checked | Nine reproducers held in an earlier check. |
| D1 | as for A3 and A9 | |
| D2, D4 | held | A set piece each. No power was cut. |
| D3 | held in part | Planted links; an open folder; 686 restarts by hand. No other user's folder was tried. |
| S1, S6 | held in part | 3,000 idle and junk connections, and a node and a `status` with another key. No recorded call was replayed. |
| S2, S3, S4 | held | A proxy that spoiled every link, and a set piece. The marker showed only without `encrypt`. |
| S5 | not checked | It was only seen that nodes listen on loopback. |
| B1 | **broken** | The README's six tests of `Fortran`. Sums, mismatches and refusals held in 1,720 calls of struck jobs that mixed C, Fortran and Python. |
| B2, B3, B7 | not checked | Only those jobs ran. Nine reproducers held in an earlier check. |
| B4 | **broken** | `DropIn.a_destructor_may_wait_for_another_threads_long_sum`, `DropIn.nothing_hangs_finalize_in_an_mpich_that_was_built_for_another_launcher` (fixed since). 400 seeded calls gave the host's answers, under Open MPI and MPICH. |
| B5 | held in part | The same bits in 3 runs under each host, on one machine. Several machines, whose bug was fixed, were not tried. |
| B6 | **broken** | `DropIn.operations_of_mpi4py_on_bytes_are_told_apart` (fixed since, but for `DropIn.so_are_those_that_differ_in_some_bytes_of_an_element_that_is_sent_as_bytes`), `DropIn.a_pause_of_the_node_that_refuses_all_calls_only_delays_the_first_sum` (fixed since). Held for a stopped rank, a declared cut and a kill. |
| T1, T2, T4 | held in part | A struck `bench`, 60 plans of damaged grids and a `check` ran. No error was planted for them to find. |
| T3 | **broken** | `SlowPorts.a_slow_port_is_named_beside_its_slow_link`, `SlowPorts.so_is_one_that_carries_50_kilobytes_a_second`, `SlowPorts.so_is_one_at_55_percent_under_a_wrong_bandwidth`, `SlowPorts.so_is_one_that_sends_little_while_the_job_fills_it_inward`, `SlowPorts.a_link_that_yields_to_the_train_round_it_is_not_blamed`. A paused and a dead node were named. |
| T5, T6 | not checked | No job was calm, and the documents' commands are left to the tests. |

A last check, of 36 jobs and 71,937 collectives, found no wrong result. It found **O1 broken** ([an eviction overtakes an earlier call](../bugs/eviction-overtakes-an-earlier-call.md)), whatever
the table below says, and one more leader over its memory allowance, at 59 MiB.

## Every failure that it saw

- **An overtaken operation cost its node its place** (A13, M6), in 2 of 2 runs of one seed on `f217a36`, and in another job on `b501808`, and in a set piece on that and on `302ea75`. Two operations share scratch space, one sleeps and is overtaken,
  and an exception that destroys nothing has been caught meanwhile. The disturbed result is compared with the snapshot's before the operation can be run again, so the node ends its incarnation.
- **A healthy member that could be reached was evicted** (M6), in 2 of 4 runs of one seed on `f217a36`, in none of 6 on `b501808`, and in none of 3 on `1a84f6e`. It had died twice, 7 s before, and been admitted again by way of one
  neighbour, which then died. Its other link had been cut, and stayed down for 2.6 s after it healed. By reading, the neighbour there still shunned it, since only hellos on that link count as being steady.
- **Two leaders' peaks were over the check's allowance** (L5) of 48 MiB beyond the program's buffers and their copies: 51 and 54. Each grew by over 40 MiB within seconds, and freed it again. Both jobs had real links, large custom elements and
  several communicators. In one, every call stood still for 11 s meanwhile, with no fault, and a port was then found slow. The same seeds gave 16 and 23 MiB when run again, and 17 and 15 on `1a84f6e`. Both were [later traced to padding](../bugs/padding-fills-memory.md), in other jobs.
- **One job and two set pieces ran out of time** (H1, L9, D2) while the host starved them. The job's first call succeeded 2 s after the check had given up and begun to end it, which also made its restarts look wrong (M13).
  Run again beside `1a84f6e`, the job took 49 s against 48, and both set pieces held on both.
- **Two ranks died of the check's own signals** (E7), which reached the shell that they had become by `exec`. The shell now ignores them.
- **One job never started**, since the check gave two nodes a `placement` for three. It was rightly refused.

## The repeat after the last change

Another checker, who also wrote none of the code, ran the same check on `f8ef369`, with new seeds from 410000, at a load of 60 to 200: 75 random jobs (398,884 collectives,
1,723 faults, 2,228 maps), one on 32x32 (128 collectives, 23 faults, 37 maps) and 27 set pieces. The checker found 26 of 26 forged records.
**No job gave a wrong or partial result, or two outcomes, or evicted a node needlessly.** Only memory broke:

- The set piece for `BlockingCall.copies_nothing_beside_another_thread` (L6) took 133 MB more. That is a known issue.
- **Three leaders in two jobs passed the allowance** of 48 MiB (L5, L6), with 48 and a fraction, 52 and 61. Both jobs were 6x6 over real TCP. In seed 410000, whose calls are of about 30 kB,
  the peak rose from 11 to 48 MiB within 4 s, and most nodes' passed 30. Neither seed did so again, in 1 and 5 more runs, nor in one each on `1a84f6e`. A lead, from reading only, was that
  the test of a link with a backlog sends up to 16 MiB of padding at once. [The test of a port sent more](../bugs/padding-fills-memory.md).

The cases that had failed were run again:

- [The overtaken operation](../bugs/overtaken-operation-costs-a-node.md): its set piece and seed 401302 held, on `01be78d` and on `f8ef369`. Both had failed every time on the first commits.
- [The member that was evicted for old failures](../bugs/a-member-is-evicted-for-old-failures.md): seed 400045 held in 3 of 3 runs on `f8ef369`. That proves little, since it also did on `01be78d`, before the fix.
- Of 99 reproducers of earlier bugs, on `01be78d`, 97 held, one of them only once its link line named a library that it now needs. One showed, which is the known issue
  `DropIn.a_destructor_may_wait_for_another_threads_long_sum`. One needs ThreadSanitizer, and was not run. Nor were those that need the whole host.
- The run of seed 410018 on `1a84f6e` gave 10 wrong results, all of custom operations, as [shared scratch space](../bugs/operations-share-scratch-space.md) did there. Its 6 runs on `f8ef369` gave none.

## An independent check of `e07fd12` and `bf587b6`

Someone who wrote none of the code ran `audit/history-check`, which has since [become part of the audit](../decisions/one-outside-checker.md). It lets no thin torus pass, and counts no weakened promise as a mere limit, but for the two cases that its README names.
The host had 32 cores, and a load of 90 to 950. The checker found 28 of 28 forged records.

| commit | random jobs | collectives | faults | besides |
| --- | --- | --- | --- | --- |
| `e07fd12` | 135, with seeds from 500000 and 515000 | 199,089 | 3,162 | 34 set pieces; 97 reproducers of earlier bugs, of which 96 held; the 33 tests of known issues, which all showed |
| `e07fd12` | 1, on 32x32 | 14,891 | 11 | Only one of its faults was a death. |
| `bf587b6` | 69, with seeds from 520000 and 516000 | 226,172 | 2,312 | 34 set pieces |

**None of these gave a wrong or partial result.** The counts below are sums over them. Families were added meanwhile, so give a seed's `--family` to repeat it.
*Known* means that a test of the README's known issues showed it on `e07fd12`, and that `bf587b6` was not tried. A name in `this_form` is a set piece.

| promise | verdict | evidence |
| --- | --- | --- |
| A1 | **broken**, known | Those of E3 and B1, and an overtaken operation. Held for 2,319,859 outputs, byte by byte. |
| A2, A3 | **broken** on `e07fd12` | By C3, and the known copy of a running kernel. Held for 440,152 numbered collectives. |
| A4, A6, A11, A12, A15, A16 | held | Part of A1, with 6,072 halos on thin tori and 2,135 reductions of large elements |
| A5, A7, A8 | held | 861,885 checks; 139,576 sums; 93,877 repeats in a job and 5,228 across jobs |
| A9, A10, A14 | held | 142,466 failures; guard bytes; 538 lossy, corrupt or reset links |
| A13 | **broken** | `slow_operation`: on `bf587b6` one that sleeps for 8 s holds up another communicator's custom sum for as long. That held on `e07fd12`, where one that computes is known to. Nobody was evicted by 66 orders to sleep. |
| A17 | held in part | Two reproducers |
| O1 | **broken** on `e07fd12` | `order_at_eviction`, 4 of 4 times, and seed 500159 of `frenzy`. Held on `bf587b6`, and otherwise in 751,685 checks. |
| O2, O3, O5, O6 | held | 3,410 and 2,792,618 checks; outputs watched; `held_output` |
| O4, O7 | **broken**, known | Held for 35,031 communicators, 1,115 abandoned or dropped calls, and `stopped_leader`. |
| M1, M2, M3 | held | 405,181, 446,848 and 5,596 checks |
| M4, M5 | held | 496 short pauses. 6,564 checks found no rerun, and no healthy link cut. |
| M6, M7, M17, M20, M21 | **broken**, known | Held in 8,143 checks of departures, 844 of long waits and 12,419 under recurring faults, with full standard errors, and in `raw_child`, `large_recovery` and `no_new_threads`. |
| M8, M9, M10 | held | 87 partitions and scattered cuts; 188 calls that raced an eviction; `no_majority`, `half_gives_up` |
| M11, M13, M18 | held | 15,642 and 2,914 checks; 728 restarts by hand with kept, empty, old, foreign, corrupt and full disks; `reopening`, `lost_row` |
| M12 | **broken** | `lower_half_restarted` on `bf587b6`, which held on `e07fd12`. There a half that restarts elsewhere is known to break it. Held in 30 kills of exactly half. |
| M14, M15, M16, M19 | held | 65 stopped local ranks, and a set piece each |
| L1, L2 | held | No conflict in 3,506 ranks' counters |
| L3, L4, L7, L8 | held in part | The 32x32 job, whose sockets were not listed; `emulated_links`; forced algorithms in four jobs of ten |
| L5 | held | 6,028 ranks' peaks, with L6 |
| L6 | **broken** | `copies_beside_a_thread`, on both commits: a blocking sum of 61 MiB took 127 more. |
| L9 | **broken**, known | `growth` held. No small job ran for over 3 minutes. |
| H1 | **broken**, known | Held in 204 of 205 jobs. For the other, see below. |
| H2, H3, H5, H6, H7 | held | 1,986, 2,770 and 2,385 checks; a set piece each |
| H4 | **broken** | Seed 515002 of `hasty` named nobody, with a deadline of 1 ms, after four slow surveys, which is [the known issue](../bugs/a-late-rank-goes-unnamed.md). In seed 500167 of `deadlines` a call succeeded though a rank made it 2.7 s after its deadline: it stood behind an earlier call that had none. [That was since fixed](../bugs/deadline-behind-an-earlier-call.md). 1,456 times a late rank went unnamed beside another that was named. |
| H8 | **broken**, known, with no deadline | Held in 21 checks and `odd_subgroups`. |
| C1, C4 | held | 26,831 and 216,965 checks |
| C2, D1 | as for A, O, M and H | |
| C3 | **broken** on `e07fd12` | A member that came back named other ranks than the rest: `subgroup_after_a_return_and_a_death`, 4 of 4 times, and 3 of 6 jobs of `frenzy`. On `bf587b6` that set piece held, and so did 21 such jobs. |
| E1, E4, E5, E7 | held | Set pieces, and faults while leaving; 36 forks; 6,393 endings of processes |
| E2, E3 | **broken**, known | Held for 231 orders to `exit`, `_exit` or `exec`, and 11,168 exceptions beside open calls. |
| E6 | held in part | Three reproducers. See M21. |
| J1, J2, J3, J13 | held | 71 launchers' codes; 204 jobs left nothing; 141 endings with code 0, by hand or under the launcher |
| J4 to J12 | held in part | Set pieces on one machine, and the launcher's reproducers. No random job had several machines. |
| D2, D3, D4 | held in part | `ocean`, `endings` and five reproducers. No power was cut. |
| S1, S4, S5, S6 | held in part | `strangers` and five reproducers. No call was replayed, and no other user's sockets were tried. |
| S2, S3 | not checked | Some jobs were encrypted, but no proxy read or changed a stream. |
| B1, B4, B6 | **broken**, known | Of 18 reproducers, a worker's sum at exit still showed. No random job used another language or MPI. |
| B2, B3, B5, B7 | not checked | Only those reproducers ran. |
| T3 | **broken**, known | |
| T5 | held | 6 calm jobs |
| T1, T2, T4, T6 | not checked | |

- **Seed 500110 of `edges` had no outcome for 45 s** (H1), in 2 of 2 runs beside the 32x32 job, at a load of 900. Its links were real, its nodes ran, and they found healthy ports slow. In the first run they made 24 maps.
  Without faults, on one core with 100 busy loops, the longest wait was 5 s. It is not explained.
- **One more campaign on `e07fd12` is left out of the counts**, since the library was rebuilt under its last jobs. Seeds 500159 and 500167 are from it, the second already on the new library. So is seed 500168 of `harmless`, **which gave a wrong sum**: its client was compiled
  for `e07fd12`, and ran with the library of `bf587b6`. By reading, that takes `Call::takes_turns` from what was padding, so operations that share scratch space ran at once. With a client compiled for that library the seed held in 3 of 3 runs.
- One stopped rank died of SIGHUP as the shell that had begun the check ended. Jobs now have a process group of their own.

## An independent check of `c67e252`

Someone else, who wrote none of the code or the checker, ran it with seeds from 530000: 144 jobs from 20 families, and one of `large` on 9x9 (614,438 collectives, 3,745 faults), and 35 set pieces.
**None gave a wrong or partial result, or two outcomes.** These broke:

- **M12, L6 and A13**, in `lower_half_restarted`, `copies_beside_a_thread` and `slow_operation`, as above.
- **M12 and H1** in seeds 530026 and 530061, which never ran again once exactly half of a map had ended, with its lowest node. That is the known issue. The driver means to leave a majority, but loses count of
  a node whose ending comes late: behind a full standard error in one, and while the order waited for a suitable call in the other. The driver was left as it is. The first seed held in 3 more runs.
- **H4** in seed 530010: three deadlines of 4 ms named nobody, though a rank had called just after them. They were reported after 48 to 119 ms, which fits [the known issue](../bugs/a-late-rank-goes-unnamed.md).

The checker found 28 of 28 forged records, once a crash of the self-test was fixed. Those do not try the ranks' own judgement of their buffers, so errors were also planted in a copy of the library:
a wrong byte, a written guard, a changed input, an output that a failure did not zero, a skipped number and a plan that drops a result. Each kind was found.
Any outage of the last 20 s may excuse an eviction. The 19 that needed one still had it when only their own incarnation's counted.
Another independent tester found the mended self-test as strict: it only skips subgroups' lines, which have no number and made it crash. It found 28 of 28 again.

The promises that the last check left out were tried on real processes:

| promise | verdict | evidence |
| --- | --- | --- |
| S2 | held | A proxy on every link of a 2x2 changed, dropped, repeated, reordered, reflected or brought in 1,066 frames, or pieces of the stream with `encrypt`. Each connection closed within 63 ms, and every call succeeded with the right result. |
| S3 | held | A marker showed 2,186,172 times in 149 MB without `encrypt`, and never in 178 MB with it. |
| B2 | held | A C program that was built for `24e4f93` ran on this library, whose C functions are the same. Four threads each kept their own outcome. Each of 3,000 requests was set to null with its outcome. |
| B3 | **broken** in Fortran, since fixed in part | A copied request was not noticed, and waiting for the copy used freed memory. After `q = r`, a failed `r%wait` and another `start`, `q%wait` reported success for the failed sum, in 3 of 3 runs. Assigning over an open request does not stop the program either. Unheard failures, and requests that left their scope, were deallocated or were started again, did. Python held in all four points. [Since the fix](../bugs/fortran-copied-request.md), the same script's stale copies stop the program, in 6 of 6 runs. Assigning over an open request still does not, and is a known issue. |
| B5 | held | Float sums at and above the threshold had the same bits and fates in 11 runs, under Open MPI and MPICH, in 1, 2 and 4 network namespaces. |
| B7 | held | Under both hosts no node's thread ran, and no byte was sent over TCP in 2 s, until half of the ranks took a call. Then all had nodes. `Standby` was tried only through the drop-in. |
| T1 | held | Under eight collectives, `bench` exited with 1 for a planted wrong byte, skipped number or counted conflict, and with 0 for none. So it did for a hang, and for an allreduce's last bit on one rank. The last bit of a `reduce` or `reduce_scatter` is within the documented rounding bound, and passed. |
| T2 | held | It exited with 1 for all 23 planted flaws, in seven collectives, and proved 300 plans of randomly damaged grids. Only `naive` was seen to conflict. |
| T4 | held | Four network namespaces with a cable for each link gave one verdict and one code, and named the link, when it was crossed, down, deaf one way, slow or lost long packets. Sound ones passed. |
| T6 | held in part | 23 commands of the README and the guides, three of them adapted to a small job, and the installed examples in four languages. Not run: `make`, `pip`, Slurm, `--hosts`, the testers' commands, and 1,024 real processes. |

**Seed 500110 of `edges` looks starved, and not hung.** In the run that was kept, a recovery took 19 s and the next was under way, while two nodes woke 1.7 s late within one `status`. The first ended with a healthy port marked as slow.
Run again with its faults, its longest wait was 2 s. On one core beside 100, 300 and 450 busy loops it was 5, 27 and 15 s, and outcomes kept coming. The last of those ended 5 s after its loops did.
Beside 300, healthy ports were again found slow, and the job was still running when it was ended after 7 minutes. No run waited for 45 s, so this is not proved.

**In that run one node fell silent and was evicted, twice** (M6), with no fault. Another thread of its process was not held up for even 0.3 s then, so the checker calls the first needless.
Its node's thread may simply have had no turn on the core. That was not established, and did not show beside 100 or 450 loops.

On `56435c2`, 44 more jobs from 18 families, with seeds from 530300 (54,708 collectives, 1,222 faults), had no breach. Nothing else was repeated there.

## An independent check of `ddf677e` and `4f6633c`

Someone who wrote none of the code or the checker repeated the check, with fresh seeds from 540000. **No random job had a breach, and nothing gave a wrong or partial result, or two outcomes.**

| commit | random jobs | collectives | faults | besides |
| --- | --- | --- | --- | --- |
| `ddf677e` | 84, from all 21 families, with `large` on 9x9 | 159,876 | 1,838 | all 35 set pieces, of which 3 broke; 28 of 28 forged records were found |
| `4f6633c` | 21, from 8 families | 29,044 | 569 | 10 set pieces, mostly of the launcher and of restarts, which held |
| `6496c7d`, with one more change to the header | 3 of `operations` | 7,847 | 59 | `differing_functions`, which held |

Three promises are still broken, each by a [known issue](../../docs/known-issues.md). Their set pieces were not run again on the later commits.

- **M12**, in `lower_half_restarted`: no sum in 25 s after [exactly half of the nodes, with the lowest](../bugs/half-the-nodes-restart.md), were killed and restarted.
- **L6**, in `copies_beside_a_thread`: a blocking sum of 61 MiB took 127 more, for [its copies of both buffers](../bugs/exception-destroys-a-buffer.md).
- **A13**, in `slow_operation`: a custom operation that slept for 8 s [held up another communicator's](../bugs/operations-share-scratch-space.md) for as long.

In 1,712 cases of the first 67 jobs a late rank went unnamed beside another that was named, which the checker only counts.
Not run: 32x32, the reproducers of earlier bugs, other languages and MPI.

Another independent tester repeated the random jobs on `d747d32`, after [the last fix](../bugs/node-spins-after-a-wait-for-a-subgroup.md), with seeds from 550000:
32 jobs from 16 families (145,777 collectives, 911 faults) had no breach. In 123 cases a late rank went unnamed beside another. No set piece was run there, so those three promises stand as broken.

## An independent check of `a1d7ac8`

An independent tester ran the check with seeds from 600000: 129 jobs from 20 families (205,855 collectives, 3,244 faults), one on 32x32 (10,526 collectives, 9 faults) and 35 set pieces.
The checker found 28 of 28 forged records. A second program and checker ran nested splits and subgroups on several threads, beside a thread that abandons, kills or stops the leader:
56 jobs, 317,558 collectives and 7,579 lost incarnations. Where a node had several ranks it did not split by colour. **Nothing gave a wrong or partial result, or two outcomes.**

Four bugs were new, and had no test on that commit. Each repeated on real processes.

- **`abandon()` of a local rank's `split()` kills its node** (E7, O7, M15), if the leader is paused in mid-work. The split's colours are not among the buffers that are taken back, so the leader finds them out of reach.
  4 of 4 jobs died within 55 pauses of 0.5 s. With `allgather` or `duplicate`, 250 pauses each did no harm.
- **A communicator that only a lost rank held is kept for ever, and so is its parent**, which the others have closed (L9), unless that rank reopens them. After 800 rejoins another node held 16 MB, and a round with one rejoin took 282 ms.
  With a survivor in it, or with `reopen()`, that was 1.7 MB and 4 ms. It has since been [fixed where names repeat](../bugs/lost-ranks-communicators-pile-up.md).
- **A custom operation that takes under a second at each use keeps borrowed links** (A13). On a 4x4 with one cut, 15 uses of 0.8 s held up another row's built-in reduction for 13 s. Uses of 1.5 s did so for 1.1 s.
- **A late rank's node holds a window for each communicator** (L5): 2.4 GB for one broadcast on each of 2,000, and 14 MB for the same calls on one.

*Known* means that its tests among the README's known issues showed it. All 42 that were run did. Those of Fortran, Python and the drop-in were not run.

| promise | verdict | evidence |
| --- | --- | --- |
| A1, E3 | **broken**, known | `Unwinding.nor_does_one_that_is_zero_copy` and its like. Held for 1,244,075 outputs, and 3,574 exceptions beside open calls. |
| A2 to A12, A14 to A16, D1 | held | 216,381 collectives; 68,810 sums' bits; 47,859 repeats, and 2,187 across jobs; 55,189 failures; 1,631 thin halos; 1,910 reductions of large elements; 286 lossy, corrupt or reset links |
| A13 | **broken** | Above, and the set piece `slow_operation`, which is known |
| A17, E6 | held in part | Reproducers only |
| O1, O2, O3, O5, O6 | held | 321,529, 2,106 and 1,478,276 checks; `held_output`, `order_at_eviction` |
| O4 | **broken**, known | `SharedScratch.one_may_wait_for_a_lock_that_is_held_across_the_others_call`. Held for 17,909 communicators. |
| O7, M15, E7 | **broken** | Above. O7 also by `LostPartner.abandon_needs_no_memory_to_return_though_the_leader_is_stopped`. Held for 254 abandoned or dropped calls, 64 stopped local ranks and 4,433 endings. |
| M1, M2, M3 | held | 199,453, 218,899 and 1,805 checks |
| M4, M5, M8, M9, M10 | held | 409 short pauses; 4,566 checks of reruns and cuts; 106 partitions and scattered cuts; 48 calls that raced an eviction; set pieces |
| M6, M7, M17, M20, M21 | **broken**, known | The tests of `SlowPorts`, `SlowVerdicts`, `FaultsInTurn`, `Proxies` and `WorstSignal`. Held in 2,840 checks of departures, 447 of long waits and 11,090 under recurring faults. |
| M11, M13, M14, M16, M18, M19 | held | 5,556 and 1,216 checks; 395 restarts with six kinds of disk; set pieces |
| M12, H1 | **broken**, known | Exactly half ended, with the lowest node: in `lower_half_restarted`, in seeds 600030 and 600031, where `halves` draws that half on one column, and in 600091, where six of twelve ended while a pause held up the recovery. Held in the other 127 jobs. `halves` was meant to spare node 0, and now does on one column too, so those two seeds now kill the other half. Grids of more columns draw what they did. An independent tester ran both seeds again with no breach, and none of 6,000 more draws killed node 0 with a half. |
| L1, L2 | held | No conflict in 2,635 ranks' counters |
| L3, L4, L7, L8 | held in part | The 32x32 job, whose sockets were not listed; `emulated_links`; forced algorithms |
| L5, L9 | **broken** | Above. L9 also by two known tests of `UnusualProcess`. `growth` held. |
| L6 | **broken**, known | `copies_beside_a_thread`. Held for 4,090 ranks' peaks. |
| H2, H3, H5, H6, H7 | held | 784, 828 and 3,002 checks; set pieces |
| H4 | **broken**, known | Seed 600090 named nobody for a deadline of 4 ms that was reported after 292 ms, which fits the known issue. 2,728 checks, and 791 late ranks that a later one hid. |
| H8 | **broken**, known | `Communicators.they_hear_of_it_beside_threads_that_never_will`. Held in 34 checks. |
| C1, C3, C4 | held | 13,846, 10,314 and 114,785 checks. C2 is as for A, O, M and H. |
| E1, E4, E5 | held | Set pieces; 11 forks |
| E2, J2, T3 | **broken**, known | The tests of `LeavingOrDying`, `FailFast` and `SlowPorts`. 113 other endings and 46 launchers' codes held. |
| J1, J3, J13, T5 | held | 127 jobs left nothing; 39 exits with 0; 4 calm jobs |
| J4, J5, J8, J9, J10, D2, D4, S1, S4, S5, S6 | held in part | Set pieces on one machine. J5 is **broken** by the known `Restarts.but_not_if_their_restarts_are_used_up`. |
| J6, J7, J11, J12, D3, S2, S3, B1 to B7, T1, T2, T4, T6 | not checked | |

Of 59 reproducers of earlier bugs in the core and the runtime, 57 held. One no longer builds, and one needs ThreadSanitizer. Five of the 57 need their cores to themselves, and were first run by mistake beside other jobs.
Three then showed evictions, false cuts or a stall, and two could not run. Four held on cores of their own, and the fifth beside light jobs.

## An independent check of `fcd28e5`, `8904da2` and `4aeb7c8`

An independent tester ran the check with seeds from 700000. The checker found 28 of 28 forged records.

| commit | random jobs | collectives | faults | besides |
| --- | --- | --- | --- | --- |
| `fcd28e5` | 116, from all 21 families | 387,774 | 2,993 | 35 set pieces; 50 tests of known issues; 44 reproducers of earlier bugs in the core and the runtime |
| `fcd28e5` | 1, on 32x32 | 96 | 12 | 24,072 plans of random grids, most of them damaged, which were all proved |
| `8904da2` | 36 | 152,179 | 786 | 7 set pieces |
| `4aeb7c8` | 32 | 105,909 | 794 | 5 set pieces |

A second program and checker kept calls open on up to 70 splits and subgroups at once, with late ranks, under faults: 35 jobs on the first two commits, with 1,204,149 collectives, 761 faults and 7,247 admissions to a communicator.
A third split, reopened and dropped communicators at random, with deadlines, through 2,805 starts and rejoins in 32 jobs. Two of those ended early, as they had taken half of the nodes with the lowest.
**None of these jobs gave a wrong or partial result.** But three bugs were new, and the first two were found by reading. The third program missed the first, though it could reach it.

- **A subgroup that was opened again gave its children the old one's ids** (A1, A2, C4, M11, E7), in every run on the first two commits: one allgather succeeded with different bytes on two ranks. Other forms aborted both ranks, or lost the child.
  [It was fixed](../bugs/subgroup-child-id-reused.md). On `4aeb7c8` the second opening is refused, and none of the four forms shows.
- **`reopen()` gave the older of two namesakes** (M13), in 3 of 6 programs. [It was fixed](../bugs/reopen-misorders-a-split-made-while-away.md), and all 6 held on `8904da2`.
- **A rank that came back got `membership_changed` for a subgroup that its earlier self had opened, and `refused` when it asked again** (C3), in seed 700411 on `4aeb7c8`, which held in 3 more runs, and in 3 of 3 runs of a small program. The first failure is not kept, and names the rank in `left()` alone (M2).
  No other rank is calling then, and no data is wrong. It had no test on that commit.

*Known* means that its tests among the README's known issues showed it on `fcd28e5`. All 50 that were run did. Those of Fortran, Python and the drop-in were not run. The counts are the first checker's, over all three commits.

| promise | verdict | evidence |
| --- | --- | --- |
| A1, E3 | **broken**, known | `Unwinding.nor_does_one_that_is_zero_copy` and its like. A1 also by the ids above, until their fix. Held for 3,169,086 outputs, 13,200 exceptions beside open calls, and a broadcast of 4.3 GiB. |
| A2, C4, M11, E7 | were **broken**; fixed since | The ids above. Held for 645,958 collectives, in 255,373 and 10,572 checks, after 629 restarts with six kinds of disk, and for 6,191 endings. E7 is still broken by the known `Unwinding.a_table_that_is_unmapped_does_not_crash_its_rank`. |
| A3 to A12, A14 to A16, D1 | held | 208,877 sums' bits; 156,774 repeats, and 6,256 across jobs; 146,518 failures; 10,391 thin halos; 5,594 reductions of large elements; 344 lossy, corrupt or reset links |
| A13, O4 | **broken**, known | The three tests of `SharedScratch`, and `slow_operation`. Held for 43,702 communicators and 103 slow operations. |
| A17, E6 | held in part | Reproducers only |
| O1, O2, O3, O5, O6 | held | 787,490, 5,401 and 3,721,104 checks; `held_output`, `order_at_eviction` |
| O7 | **broken**, known | `LostPartner.abandon_needs_no_memory_to_return_though_the_leader_is_stopped`. Held for 488 abandoned or dropped calls. |
| M1, M2, M3 | held, but for the subgroup above | 606,630, 650,437 and 5,695 checks |
| M4, M5, M8, M9, M10 | held | 533 short pauses; 6,460 checks of reruns and cuts; 134 partitions and scattered cuts; 152 calls that raced an eviction; set pieces |
| M6, M7, M17, M20, M21 | **broken**, known | The tests of `SlowPorts`, `SlowVerdicts`, `DamagedData`, `FaultsInTurn`, `Proxies` and `WorstSignal`. Held in 5,520 checks of departures, 509 of long waits and 64,241 under recurring faults. |
| M12, H1 | **broken**, known | `lower_half_restarted`, and the tests of `HalfTheNodes` and `HalfUnderALauncher`. Held in all 185 jobs. |
| M13 | **broken**, known | Above, and on `4aeb7c8` `Communicators.it_does_so_while_a_member_that_has_unwound_it_is_yet_to_die`. Held in 2,269 checks. |
| M14, M15, M16, M18, M19 | held | 54 stopped local ranks, and a set piece each |
| L1, L2 | held | No conflict in 3,639 ranks' counters |
| L3, L4, L7, L8 | held in part | The 32x32 job, whose sockets were not listed; `emulated_links`; forced algorithms |
| L5, L6, L9 | **broken**, known | `copies_beside_a_thread`, two tests of `UnusualProcess`, and `Communicators.nor_do_those_that_each_have_a_name_of_their_own`. Held for 5,944 ranks' peaks. |
| H2, H3, H5, H6, H7 | held | 2,474, 3,737 and 4,950 checks; set pieces. The slowing that H6 allows is a known issue. |
| H4 | **broken**, known | Seed 700027 named nobody for a deadline of 1 ms that was reported after 35 ms, which fits the known issue. 7,563 checks, and 3,716 late ranks that a later one hid. |
| H8 | **broken**, known | `Communicators.they_hear_of_it_beside_threads_that_never_will`. Held in 51 checks. |
| C1 | held | 32,844 checks. C2 is as for A, O, M and H. |
| C3 | **broken** | Above. Held in the rest of 26,997 checks. |
| E1, E4, E5 | held | Set pieces; 44 forks |
| E2, J2, J5, J7, T3 | **broken**, known | The tests of `LeavingOrDying`, `FailFast`, `Restarts`, `PausedLaunchers` and `SlowPorts`. 66 launchers' codes held. |
| J1, J3, J13, T5 | held | 185 jobs left nothing; 78 exits with 0; 6 calm jobs |
| J4, J8, J9, J10, D2, D4, S1, S4, S5, S6, T2 | held in part | Set pieces on one machine; the plans above, in which no flaw was planted |
| J6, J11, J12, D3, S2, S3, B1 to B7, T1, T4, T6 | not checked | |

Three more failures were the check's own, and each case held once it was run again:

- `growth` counted 31 descriptors where it had counted 30. In a loop of mismatches a node keeps saving its flight recording: 420 of 5,499 counts were 31, with that file or its folder seen open, and none was higher. So that set piece fails now and then.
- `ocean` was begun before the example had been built.
- One reproducer needed another library on its link line.

## An independent check of `db68931`

An independent tester ran the check for 5 minutes, with seeds from 900000: 35 set pieces, and 46 random jobs from 19 families, with 90,890 collectives, 1,188 faults and 1,592 maps.
**No random job had a breach.** None had over 36 nodes. The checker found 28 of 28 forged records.

| promise | verdict | evidence |
| --- | --- | --- |
| A1, A2, A5, A7, A8, A9 | held in the check | 557,628, 90,890, 178,791, 28,874, 23,982 and 22,898 checks |
| O1, O2, O3 | held | 124,989, 797 and 656,753 checks |
| M1, M2, M3, M5, M11 | held | 84,569, 91,897, 285, 1,564 and 2,826 checks |
| H2, H3, H5, C1, C3, C4, L1, L2 | held | 393, 395, 1,687, 4,986, 3,939, 48,532, 51 and 765 checks |
| M6, M7, M20, H1, H4, H8, L5, E7, J2 | held here, but have known issues | 1,445, 128, 17,852, 46, 1,371, 4, 16, 1,496 and 16 checks |
| M12, L6, A13 | **broken**, known | `lower_half_restarted`, `copies_beside_a_thread` and `slow_operation` |
| M13 | **broken** | Held in 565 checks. Programs of the tester's own showed [two regressions](../bugs/handlers-return-makes-an-orphan.md), one with a wrong sum. |

A cut that begins with resets [still mixes two runs](../bugs/refused-call-marks-a-launcher-gone.md), as is known. The other promises had only their set pieces, if any.
One more failure was the check's own: `ocean` was begun before the example had been built, and held once it was.

## An independent check of `41f2ac3` and `db68931`

An independent tester ran the check with seeds from 800000, in all 21 families. On `41f2ac3` the checker found 28 of 28 forged records.

| commit | random jobs | collectives | faults | besides |
| --- | --- | --- | --- | --- |
| `41f2ac3` | 112 | 366,332 | 2,938 | 35 set pieces; 78 tests of known issues; 98 reproducers of earlier bugs; 2,760 simulated schedules of all seven families |
| `41f2ac3` | 1, on 32x32 | 104 | 23 | |
| `db68931` | 47 | 137,129 | 1,103 | 35 set pieces; 83 tests of known issues; the 98 reproducers; 1,860 schedules |

**None of these jobs gave a wrong or partial result, and no new bug showed.** They did not meet the bugs of `reopen()` after an exception, or of launchers that mix runs, which other testers found on these commits.
*Known* means that it is among the README's known issues. Every one of their tests showed its bug. The counts are over both commits.

| promise | verdict | evidence |
| --- | --- | --- |
| A1, E3, E7 | **broken**, known | The tests of `Unwinding`, and others under "Wrong results". Held for 2,763,394 outputs, 19,819 exceptions beside open calls and 5,581 endings. |
| A2 to A8, A10 to A12, A14 to A16, D1 | held in these jobs | 503,565 collectives; 162,707 sums' bits; 129,855 repeats, and 6,135 across jobs; 5,653 thin halos; 6,082 reductions of large elements; 301 lossy, corrupt or reset links |
| A9 | **broken** in Fortran, known | `Fortran.a_failure_zeroes_a_long_separate_output`. Held for 113,542 failures. |
| A13, O4 | **broken**, known | `slow_operation`, and the tests of `SharedScratch`. Held for 39,429 communicators. |
| O1, O2, O3, O5, O6 | held | 912,132, 5,652 and 3,250,765 checks; set pieces |
| O7, H8 | **broken**, known | Their tests, as in the last check. Held for 497 abandoned or dropped calls, and in 36 checks. |
| M1 to M5, M8 to M11, M14 to M16, M18, M19 | held | 467,539, 508,195 and 2,659 checks of the first three; 460 short pauses; 152 partitions and scattered cuts; 346 restarts with six kinds of disk; set pieces |
| M6, M7, M17, M20, M21 | **broken**, known | Their tests. On `db68931`, schedule 3080010068 had a wait of 41 s among members that kept pausing: 1 of 140 of its family, and the only schedule that failed. Held in 5,781 checks of departures, 434 of long waits and 27,334 under recurring faults. |
| M12, H1 | **broken**, known | `lower_half_restarted`. Held in all 160 jobs. |
| M13 | **broken**, known | The tests of `Communicators` for `reopen()`. Held in 2,159 checks. |
| L1, L2 | held | No conflict in 3,185 ranks' counters |
| L5, L6, L9 | **broken**, known | `copies_beside_a_thread`, and the tests of `UnusualProcess`. Held for 5,215 ranks' peaks. |
| H2, H3, H5, H6, H7 | held | 1,610, 1,765 and 3,551 checks; set pieces. The slowing that H6 allows is a known issue. |
| H4 | **broken**, known | Seeds 800059 and 803035 named nobody for deadlines of 1 and 4 ms that were reported after 25 to 163 ms, which fits the known issue. 32 of 5,316 checks. |
| C1, C3, C4 | held | 29,436, 24,290 and 236,314 checks. C2 is as for A, O, M and H. |
| E1, E4, E5, J1, J3, J13, T5 | held | Set pieces; 25 forks; 160 jobs left nothing |
| E2, J2, J5, J6, J7, T3, B1, B3, B4 | **broken**, known | Their tests. The one reproducer that still shows is [a worker's sum after `exit()`](../bugs/mpi-worker-dies-at-exit.md). 66 launchers' codes held. |
| A17, E6, L3, L4, L7, L8, J4, J8, J9, J10, D2, D4, S1, S4, S5, S6 | held in part | Set pieces on one machine, reproducers, and the 32x32 job, whose sockets were not listed |
| The rest | not checked | But for their reproducers |

Three failures were the check's own:

- Seed 800013 was reported under M6, on `41f2ac3`. Rank 2 was stopped inside `rejoin()`. Its node was admitted, and a second later rank 3 called `abandon()`. Rank 2 then ran again, returned from `rejoin()` and got `evicted`, as it should.
  The checker looks for an `abandon()` only from 0.1 s before that return. Another independent check scripted that order, and got the same false report. The checker now counts from the first of the node's ranks to return.
- The set piece `launcher` once raised an error, as a process ended while it read `/proc`. It held in two more runs.
- One reproducer needs another library on its link line, and held with it. A 99th needs ThreadSanitizer and was not run, nor were those that need the whole host.

## An independent check of `7da3271`

An independent tester ran the check for 5 minutes, with seeds from 950000: 35 set pieces, and 70 random jobs with 612,965 collectives. The tester's own time limit ended it before its summary, so a job that was still
running went unjudged. **None gave a wrong or partial result.** All six breaches fit known issues. Three are the set pieces `lower_half_restarted` (M12), `copies_beside_a_thread` (L6) and `slow_operation` (A13).
Seeds 950011 and 950058 named nobody for deadlines of 1 ms that were reported after 13 and 82 ms (H4). In seed 950010 (H1, E7), three nodes of six, the lowest among them, called `abandon()` within one map,
as a pause had held one of those calls back. The launcher then ended the job, which is M12's limit. Apart from these jobs, [a new hang and three known ways to a wrong sum](../bugs/handlers-return-makes-an-orphan.md) showed.

## An independent check of `24f6556`

The history check ran 35 set pieces, 162 random jobs with seeds from 1100000, and one on 32x32: 367,581 collectives and 3,748 faults. A checker of the tester's own ("own" below) judged 231 jobs, with 4,423,569 collectives,
many of them on one node, and 13,763 faults. **No random job gave a wrong or partial result, or two outcomes.** Aimed jobs found [two ways to crash healthy nodes](../bugs/a-node-answers-a-survey-twice.md), which are "new" below, and are fixed.
So is the case of resets under J7, unless the stop is forgotten.

| promise | verdict | evidence |
| --- | --- | --- |
| A1 | **broken**, known | Wrong sums under E3 and J7 showed in their tests, and `has_a_librarys_operation_for_another_struct_refused_without_rtti`. Under faults, held for 1,629,648 + 7,019,995 own outputs. |
| A2, A3 | held | 367,581 + 4,423,569 own collectives, with the records of killed and evicted ranks |
| A4, A6, A11, A12 | held | Part of A1 |
| A5 | held | 723,127 + 4,269,433 own |
| A7 | held | 118,350 sums |
| A8 | held | 77,024 repeats in a job, 4,459 across jobs |
| A9, A10 | held | 93,002 + 275,268 own failures; guard bytes |
| A13 | **broken**, known | Set piece `slow_operation`; `SharedScratch.*`. Nobody was evicted by 65 orders to sleep. |
| A14 | held | 258 spoiled or reset links; own jobs also had delayed, duplicated and reordered IP packets |
| A15, A16 | held | 1,453 halos; 3,431 reductions |
| A17 | held in part | Two reproducers |
| O1, O2, O3 | held | 497,117; 3,323; 1,957,943 + 7,295,263 own |
| O4 | **broken**, known | `SharedScratch.*`. Held for 26,547 communicators. |
| O5, O6 | held | Outputs watched; set piece |
| O7 | **broken**, known | `LostPartner.abandon_needs_no_memory...`. Held for 379 abandons and drops. |
| M1, M2, M3 | held | 342,516 + 4,421,841 own; 371,331 + 4,423,569 own; 3,024 + 4,416,846 own |
| M4 | held | 510 short pauses, and those of own jobs |
| M5 | held | 5,391 + 44,284 own counters with no rerun. The delays of `DamagedData.*` are known. |
| M6 | **broken, new** and known | New: a healthy replacement is evicted or displaced when the old process wakes. Known: `SlowPorts.a_node_behind_such_a_port...`, `FaultsInTurn.a_node_stays_behind...`, `Unwinding.*`. Held in 4,587 + 204 own checks. Seed 800013 is the checker's fault. |
| M7 | **broken, new** and known | New: a connected majority of survivors crashes instead of running. Known: `SlowVerdicts.*`, `Proxies.a_raw_child...`. Held in 450 long waits. |
| M8 | held | 141 partitions and scattered cuts; `no_majority`, `half_gives_up`; 38 jobs with two processes of a node gave no second outcome |
| M9 | held | 56 calls that raced an eviction; a pause and a partition of 70 s |
| M10 | **broken**, known | `SlowVerdicts.two_halves_that_no_data_can_pass_between_are_isolated`. Held in 2 set pieces and 3 even splits of 70 s. |
| M11 | held | 8,778 + 21,286 own admissions; 446 restarts with six kinds of disk |
| M12 | **broken, new** and known | New: the two crashes can lose the job. Known: `lower_half_restarted`, `HalfUnderALauncher.*`. Held in all random jobs, with 30 kills of half. |
| M13 | **broken**, known | The `reopen()` tests of `Communicators`. Held in 1,813 checks. |
| M14, M16, M18, M19 | held | Set pieces |
| M15 | held | 55 stopped local ranks; `stopped_leader` |
| M17 | **broken**, known | `Proxies.a_raw_child_does_not_hide_a_death_behind_one`. Held in the family `patient`. |
| M20 | **broken**, known | `FaultsInTurn.members_that_keep_pausing...`. Held in 36,720 gaps. |
| M21 | **broken**, known | `WorstSignal.does_not_silence...` |
| L1, L2 | held | No conflict in 2,923 ranks' counters |
| L3 | held in part | One 32x32 job: 896 collectives, 13 faults, 6 maps. Sockets not listed. |
| L4, L7, L8 | held in part | `emulated_links`; forced algorithms. The warning was not looked for. |
| L5 | **broken**, known | `UnusualProcess.costs_its_node_no_window...`. Held for 113 peaks. |
| L6 | **broken**, known | `copies_beside_a_thread`. Held for 4,871 peaks. |
| L9 | **broken**, known | `UnusualProcess.*`, `Communicators.nor_do_those_that_each_have_a_name...`. `growth` held. No job ran over 4 minutes. |
| H1 | **broken**, known | `Communicators.they_hear_of_it...`, `so_does_one_whose_other_thread_is_waiting_already`, `SharedScratch.*`. Held in 163 + 231 own jobs. |
| H2, H3 | held | 1,481 mismatches; 1,991 refusals |
| H4 | **broken**, known | Seeds 1100011, 1100058 and 1100059 named nobody for deadlines of 1 to 4 ms: 19 of 6,981 checks. |
| H5 | held | 3,473 + 1,633 own |
| H6, H7 | held | Set pieces. The slowing that H6 allows is a known issue. |
| H8 | held | 13 checks; `odd_subgroups` |
| C1, C4 | held | 20,059; 151,743 |
| C2 | as A, O, M and H | Every communicator is judged alike. |
| C3 | held, but for the hang under H1 | 15,984 |
| E1, E4, E5 | held | Set pieces; 32 forks |
| E2 | **broken**, known | `LeavingOrDying.a_rank_dies_though...`. Held for 249 endings. |
| E3 | **broken**, known | `Unwinding.nor_does_one_that_is_zero_copy`, `a_helper_thread...`, `so_is_one_by_a_library...` |
| E6 | held in part | Reproducers only |
| E7 | **broken, new** and known | New: the two crashes abort healthy nodes. Known: `Unwinding.a_table_that_is_unmapped...`. Held for 5,216 + 897 own endings. |
| J1, J3, J4, J8, J9, J10, J13 | held in part | Set pieces on one machine; 163 jobs left nothing |
| J2 | held in part | 61 launchers' codes. Its known issues were not run. |
| J5, J7, J11 | **broken**, known | `HalfUnderALauncher.*`, of which `nor_if_the_cut_itself_began_with_resets` mixes two runs' sums |
| J6, J12 | not checked |  |
| D1 | held | As A3 and A9 |
| D2, D4 | held | Set pieces. No power was cut. |
| D3 | not checked | But for the restarts under M11 |
| S1, S4, S5, S6 | held in part | `strangers`; three reproducers |
| S2 | held in part | Corrupted links, as A14 |
| S3 | not checked |  |
| B1 to B7 | not checked | Other testers tried some of these. |
| T3 | **broken**, known | `SlowPorts.*` |
| T5 | held | 6 calm jobs |
| T1, T2, T4, T6 | not checked | Other testers tried some of these. |

## An independent check of `cd2e7fa`

No later commit changes the library or the launcher. The host's load was 100 to 1,100. The self-test found 28 of 28 forgeries. There were 35 set pieces, and 149 random jobs with seeds from 1200000: 306,519 collectives and 3,241 faults.
One job on 32x32 had 21 faults and 15 maps, but only 24 collectives. **None gave a wrong or partial result, or two outcomes**, and no bug was new.

- The set pieces of M12, L6 and A13 breached, as is known.
- Seeds 1200043 and 1200090 named nobody for deadlines of a few ms (H4). That fits the known issue, though the surveys were not counted.
- In seed 1200092 (H1, E7), two nodes of three died under one map, and the launcher ended the job. That is M12's limit. The driver had paused a rank inside `exit()`, and ended a second node before the first was out. It repeated in 2 of 3 runs.
- Of 99 reproducers of earlier bugs, 97 held, one of them once it was linked by hand. One shows the known issue of a thread's sum after `exit()`. One needs ThreadSanitizer, and was not run.
- 68 jobs with two processes of a node, or rapid restarts, had no crash or wrong result. In at least 19 a node behind a doubled one [was evicted](../bugs/two-processes-fight-for-links.md) (M6).

The bindings, and launchers on several machines, were checked only by their reproducers here. Other testers tried each fix to them, and what they found is among [the bugs](../README.md).

## Earlier checks

The code changed while it ran.

| commit | random jobs | besides |
| --- | --- | --- |
| `110fdcb` | 84 | 23 set pieces |
| `7921532` | 132 | 94 reproducers of earlier bugs, of which 91 held |
| `c9ee46d` | 94 | 3 more reproducers, which held |
| `fd523ed` | 1, on 32x32: 104 collectives, 51 faults, 9 maps | |
| `dfe5d80` | 66 | the set pieces; the checker found 26 of 26 forged records |
| `aa87a10` | 51: 123,111 collectives, 1,644 faults | the set pieces |
| `b7074f1` | 58: 491,571 collectives, 1,462 faults, 2,479 maps | 23 set pieces; 26 of 26 forged records; 98 reproducers, of which 95 held |

Up to `aa87a10` that is 428 jobs, 1,195,855 collectives, 10,963 faults and 14,008 maps. 32 jobs had a launcher for each row, each in
a network namespace of its own. **No job gave a wrong or partial result.** On the last three commits the only breach in these jobs and set pieces was M12.
A second checker ran `b7074f1`, with new seeds from 390000, and also [found a hang](#three-late-changes) by reading it. The three reproducers that
still showed are the known issues under M11, M12 and B4. Those that need ThreadSanitizer or the whole host were not run.

A third checker then ran `931b28a`, which fixes that hang, with new seeds from 395000: 54 jobs (892,852 collectives, 1,360 faults, 2,379 maps) had no breach,
23 set pieces had only M12, 26 of 26 forged records were found, and the 6 reproducers of slow operations and exceptions held.
**The fix held**: the program that hung took 2 s in 11 of 11 runs over its three modes, and 10,800 results of one operation with scratch space, used by six
communicators at once amid handlers, had no overlap and no wrong sum.

A second check read the 11 changes that this one made to its checker and driver, and found them as strict as before or stricter, with three reservations:
C3 no longer demands that a rank which came back fail, as the contract no longer does, and does not compare its `left`; the driver now counts a victim as
gone for longer, which only keeps its own rule of leaving a majority, and M12 stays broken; and elements were cut from 300,000 bytes to the
256 KiB that A16 names.

### Three late changes

The second checker read these, and wrote none of them.

- **A turn without a limit (`9bebb99`) hangs a correct program.** A rank starts a custom sum, enters an unrelated `catch`, and there joins a helper thread,
  which sums on another communicator with the same operation. Nobody needs the first sum. But its operation waits for the handler to end while it holds the turn.
  If the helper polls with `test()`, the job hung in 3 of 3 runs on `b7074f1`. If it calls `wait()`, the job took 30.5 s. Both took 2 s on `24e4f93`, and 3 s with turns of
  a second. With another signature it takes 2 s. The turn should be given up during that wait, in which none of the program's code runs. **It now is.**
  By reading, nothing else is new. `24e4f93` ran all of a rank's operations on one thread, so one that waits for another hung there too. `exit()` calls the
  wait off, which frees the turn. Python has no custom operations. The drop-in's run on the thread that waits for the call, so a shared signature only delays them.
  The changed test demands the new rule, and more strictly than the old one did: 3 s without an overlap, where it had 1 s.
- **The further exit handler (`e5d1a47`) is sound**, by reading. It can only turn a leaving into a death, and only for a failing status. What it points to is never
  destroyed, and the library is never unloaded. It costs one entry for each `join()`.
- **The testers' client (`19d0a58`) is as strict**, by reading. No check, seed, limit or fault changed, and the seed that hung became a test. The workload did change a little:
  a roster no longer names a rank that left before the parent's latest split. It still names those that left later. The old rosters could differ between ranks, which is a wrong program.

### What failed in them

- **A subgroup's outcome split** (C3, A2), in 4 jobs. A rank that had come back was `refused` on its first call, where the others had
  `membership_changed`. [It was fixed](../bugs/subgroup-outcomes-differed.md), and those four seeds then held.
- **A punctual leader was blamed for a deadline** (H5), once. Its own call was stamped only when the node's thread got to it. `dfe5d80` fixed
  that, and the seed then held. A seed repeats a job's faults and not their timing, so one run proves little.
- **Elements of 300,000 bytes were refused**, in 4 jobs, by a limit that no document stated. The API's guide now does, and the check keeps within it.
- **A leader's peak was over the check's allowance** (L5) of 48 MiB beyond the program's buffers, in 2 of 4 runs of one seed: at most 59. `24e4f93`
  reached 50, in 1 of 5. A run eight times as long peaked at 46, so it does not seem to grow. What holds that memory was not found.
- **One job waited for ever** (H1). The check had ended three incarnations of five at once, against its own rule. That is M12's limit.
- **Three stopped ranks died of SIGHUP** (E7), as the shell that had started the check ended. A stopped `sleep` did the same.
