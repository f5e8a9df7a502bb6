# A verdict for every promise

An independent check, by someone who wrote none of the code, held real jobs to [the list of promises](../audit/PROMISES.md).
Every rank was a process, and recorded what it sent and got back. Nodes were killed, paused, cut off and restarted with kept,
empty, old and corrupt disks. Links were slowed, spoiled and reset. The host had 32 cores, and a load of 70 to 1,100.

The code changed while it ran. The counts beside the verdicts are sums over all of these but the last:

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

*Held* means that no breach showed in what was tried, and proves no more. *Broken* names the tests of the README's
[known issues](../README.md#known-issues), without `jobs.`. Unless it says "seen", this check did not itself run that case.
Every entry that the list had at `b7074f1` is here.
A *set piece* is one scripted job or a few. A *reproducer* is the case that first showed an earlier bug, and ran once.

| promise | verdict | evidence |
| --- | --- | --- |
| A1 | held in C++, but see E3 and B1 | 5,131,461 outputs, byte by byte |
| A2, A3 | held | 1,195,855 collectives. For subgroups, see C3. |
| A4, A6, A11, A12, A15 | held | Part of A1. `24e4f93` fails A15 in the same check. |
| A5 | held | 2,358,710 checks |
| A7 | held | 385,416 sums |
| A8 | held | 277,872 repeats in a job and 11,346 across jobs; a reproducer for other numbers of machines |
| A9, A10 | held | 242,768 failures; guard bytes, and buffers watched after their outcome |
| A13 | held, but see O4 | 141 orders to take 4.5 s in an operation; 4 reproducers. Since then, [operations take turns](bug-operations-share-scratch-space.md): `SharedScratch.one_that_computes_for_long_does_not_hold_up_another`. |
| A14 | held | 392 lossy, corrupt or reset links, and S2 |
| A16 | held | Elements of 1,200 to 262,140 bytes, as part of A1; 2 reproducers |
| A17 | held | 2 reproducers only |
| O1, O2, O3 | held | 1,370,993, 12,777 and 6,065,484 checks |
| O4 | **broken** at `b7074f1`, seen, and [fixed since](bug-operation-runs-twice-at-once.md) | [A handler keeps an operation's turn](#three-late-changes). Held for 90,601 communicators, each on its own thread. |
| O5 | held | Outputs watched |
| O6 | held | A set piece |
| O7 | **broken** | `LostPartner.abandon_returns_at_once_though_the_leader_is_stopped`, fixed since. Held in 253 other cases. |
| M1, M2, M3 | held | 1,116,734, 1,203,214 and 12,055 checks |
| M4 | held, but see B6 | 1,512 pauses, of one node or many |
| M5, M20 | **broken** | `FlappingLinks.two_with_no_way_round_that_never_work_together_only_delay` (fixed since), `FaultsInTurn.nodes_that_stall_beside_members_that_keep_pausing_are_soon_left_out` (fixed since), `SlowLinks.one_that_crawls_and_is_the_only_way_only_delays` (fixed since). In time alone: `SlowLinks.many_that_slow_down_at_once_take_few_maps` (fixed since), `SlowLinks.a_real_link_that_crawls_is_gone_round` (fixed since). Held here: no rerun in 10,956 counts, and 29 jobs with recurring stalls kept moving. |
| M6 | **broken** | `SlowPorts.a_node_whose_port_sends_a_few_kilobytes_a_second_stays` (fixed since), `FaultsInTurn.a_node_stays_whose_links_are_each_cut_for_longer_than_the_timeout` (fixed since). Held in 7,214 checks. Jobs with a timeout of 400 ms are not judged. |
| M7 | **broken** | `LostPartner.a_raw_child_does_not_hide_a_leaders_death_if_the_silent_are_waited_for`, fixed since. Every job here recovered while it had a majority. The time that it took was not judged. |
| M8, M10 | held | 227 partitions under A2; a set piece |
| M9 | held, but see E1 | 72 calls that raced an eviction, and one before and after every `rejoin()` |
| M11, M18 | **broken**, seen | `Communicators.one_whose_members_all_restart_is_found_again`, fixed since. Held in 15,042 admissions, and for a lost row. A full disk was not tried. |
| M12 | **broken**, seen | `HalfTheNodes.restart_and_the_job_runs_again`, fixed since, except on other machines. Nor does a job outlive the restart of more than half. |
| M13 | held, but see M11 | 3,322 checks; 3 set pieces |
| M14, M16 | held | A set piece each |
| M15 | held, but see O7 | 86 stopped local ranks; a reproducer for the leader |
| M17 | held, but see M7 | Random jobs with `evict-silent` off evicted no silent node. The warning was not looked for. |
| M19 | held for nodes | Every node came back. When a link is taken back was not checked. |
| M21 | **broken** | `WorstSignal.does_not_silence_a_node_if_it_interrupts_malloc`. Held with a fifth of the links slow, on up to 8x8, and in 4 reproducers. Those of planning on 1,024 nodes were not run. |
| L1, L2 | held | No conflict in 265 and 5,844 ranks' counters |
| L3 | held | One job on 32x32; the sockets of a 4x4 |
| L4, L7 | held in part | A set piece. Of L7, only the order within a node was checked. |
| L5 | held, but see below | 188 ranks |
| L6 | held | 10,768 ranks. But a blocking call in a program with several threads, and a snapshot after a throw, hold copies that L6 does not allow: [costs of fixes](cost-of-the-fixes.md). `BlockingCall.copies_nothing_beside_another_thread` and `Unwinding.an_exception_costs_no_copy_of_what_the_program_changes` have since been added to show them. |
| L8 | held | Four jobs in ten forced algorithms. The warning was not looked for. |
| L9 | **broken**, seen | A node keeps 69 bytes for each subgroup that it has opened. `UnusualProcess.costs_its_node_no_memory_for_each_subgroup_that_it_has_closed` has since been added to show it. Not seen: `UnusualProcess.nor_does_it_if_those_failures_differ`. Descriptors and threads did not grow. No job ran for over 4 minutes. |
| H1 | **broken** | `Unwinding.a_handler_may_wait_elsewhere_for_a_rank_that_needs_its_request` ([fixed since](bug-long-handler-gave-a-wrong-sum.md)), and those of M5, O4, E6 and B4. Held in 427 jobs; the other is below. |
| H2, H3 | held | 4,044 mismatches and 5,950 refusals |
| H4 | held | 4,227 checks, in which an unnamed late rank is a breach |
| H5 | held since `dfe5d80` | 7,095 checks, and one breach before |
| H6, H7 | held | A set piece each |
| H8 | held | A reproducer only |
| C1, C4 | held | 66,219 and 432,101 checks |
| C2 | as for A, O, M and H | Every communicator's record is judged alike. |
| C3 | held since `c9ee46d` | 49,786 checks, and 4 breaches before. 10,617 subgroups opened with a rank that had come back, and each of 1,746 failures had its cause. |
| E1 | **broken** | `LastCollective.so_it_does_if_its_tcp_connections_are_full`, fixed since. Held here, in set pieces and with faults while leaving. |
| E2, E4 | held | A set piece; 176 exits and `exec`s in mid-job |
| E3 | **broken** | `Unwinding.a_destructor_that_waits_does_not_use_a_destroyed_table` ([fixed since](bug-exception-destroys-a-table.md)), `Unwinding.a_helper_thread_does_not_begin_a_call_on_a_destroyed_buffer`. Held for `exit()` and `exec`. AArch64 was not checked. |
| E5 | held | 24 forks |
| E6 | **broken** | `WorstSignal.may_throw_out_of_a_call_while_another_thread_waits_too` ([fixed since](bug-throwing-signal-handler-hangs-a-rank.md)). Here only 3 reproducers ran, and held. See M21. |
| E7 | held | 11,415 endings of processes |
| J1 | **broken** | `Restarts.a_death_that_skips_exit_handlers_with_code_0_is_restarted` (fixed since). Held otherwise. |
| J2, J3 | held | 228 launchers' codes; 427 jobs left nothing |
| J4 | **broken** | `Readers.stop_ends_a_launcher_that_waits_only_for_its_reader` (fixed since). Held otherwise, as J5 did. |
| J5, J9 | held | Set pieces on one machine; reproducers on several |
| J6 | held | Two jobs in one network namespace, once |
| J7 | held | 32 power cuts, 28 killed and 40 stopped launchers, 30 frozen machines and 90 resets. All shared one clock. |
| J8 | held for settings | A set piece. Differing sources were not tried. |
| J10 | not checked | Both were used, and their logs were not compared with what was asked. |
| J11, J12 | held | 5 and 4 reproducers only |
| J13 | held | 36 such exits, by hand or under the launcher |
| D1 | held | As A3 and A9 |
| D2 | held | A set piece with 8 restarts; 3 reproducers. No power was cut. |
| D3 | held in part | Planted links; an open folder; 1,200 restarts. No other user's folder was tried. |
| D4 | held | A set piece |
| S1, S6 | held in part | 3,000 idle and junk connections, a node and a `status` with another key, and 5 reproducers. No recorded call was replayed. |
| S2, S3 | held | A proxy on every link spoiled 849 reads in 6 jobs. The marker showed only without `encrypt`. |
| S4 | held | A set piece |
| S5 | not checked | It was only seen that nodes listen on loopback. |
| B1 | **broken** | `Fortran.an_array_with_allocated_components_is_refused` (fixed since in `broadcast` and `scatter`, and in part elsewhere), `Fortran.a_section_of_a_deferred_length_array_moves_its_own_elements`. Sums, mismatches and refusals held in 3,615 calls of struck jobs that mixed C, Fortran and Python. |
| B2, B3 | not checked | Only those jobs ran, and 7 reproducers of Fortran and Python, which held. |
| B4 | **broken**, seen | `DropIn.a_destructor_may_wait_for_another_threads_long_sum`. Not seen: `DropIn.a_summary_leaves_nothing_in_mpich_that_hangs_finalize` (fixed since), `DropIn.a_new_communicators_first_sum_lets_messages_in_at_the_limit_on_threads` (fixed since), `DropIn.with_a_summary_a_callback_of_finalize_may_fail_on_one_rank` (fixed since). 400 seeded calls gave the host's answers, under Open MPI and MPICH. |
| B5 | **broken** | `DropIn.a_sum_has_the_same_bits_on_one_machine_as_on_four`, fixed since. On one machine, those calls' sums had the same bits in 3 runs under each. |
| B6 | **broken** | `DropIn.a_long_sum_fails_if_the_others_make_a_short_one` (fixed since), `DropIn.a_new_communicators_first_sum_fails_if_a_rank_finalizes_instead` (fixed since), `DropIn.a_pause_only_delays_the_first_sum_though_a_links_calls_are_refused` (fixed since). Held for a stopped rank, a declared cut and a kill. |
| B7 | held, but see B4 | 2 reproducers only |
| T1 | **broken** | `BenchmarkWithANodeThatCannotReturn.it_fails_if_the_node_was_evicted_and_not_restarted`. A struck `bench` ran, with no error planted. |
| T2, T4 | held in part | 60 plans of damaged grids and a `check` ran. No error was planted for them to find. |
| T3 | **broken** | `SlowPorts.a_link_at_half_the_rate_of_its_slow_port_is_found` (fixed since), `SlowPorts.a_healthy_port_is_not_blamed_for_long_round_trips` (fixed since), `DropIn.a_stopped_rank_is_named_though_it_is_not_its_nodes_first`. A paused and a dead node were named. |
| T5, T6 | not checked | No job was calm, and the documents' commands are left to the tests. |

## Three late changes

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

## Every failure that it saw

- **A subgroup's outcome split** (C3, A2), in 4 jobs. A rank that had come back was `refused` on its first call, where the others had
  `membership_changed`. [It was fixed](bug-subgroup-outcomes-differed.md), and those four seeds then held.
- **A punctual leader was blamed for a deadline** (H5), once. Its own call was stamped only when the node's thread got to it. `dfe5d80` fixed
  that, and the seed then held. A seed repeats a job's faults and not their timing, so one run proves little.
- **Elements of 300,000 bytes were refused**, in 4 jobs, by a limit that no document stated. The API's guide now does, and the check keeps within it.
- **A leader's peak was over the check's allowance** (L5) of 48 MiB beyond the program's buffers, in 2 of 4 runs of one seed: at most 59. `24e4f93`
  reached 50, in 1 of 5. A run eight times as long peaked at 46, so it does not seem to grow. What holds that memory was not found.
- **One job waited for ever** (H1). The check had ended three incarnations of five at once, against its own rule. That is M12's limit.
- **Three stopped ranks died of SIGHUP** (E7), as the shell that had started the check ended. A stopped `sleep` did the same.
