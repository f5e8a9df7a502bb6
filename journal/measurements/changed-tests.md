# The tests that changed after `82ee616`

An independent check, by a model that wrote none of the changes, read the differences up to `d915df32` and compared the names and marks of all tests.
It did not read the rewritten Fortran programs or the audit's client, and it compared the moved set pieces by name only.

| change | verdict | reason |
| --- | --- | --- |
| Seeds dealt to more tests | as strict | The same 1,000, 500, 40, 200, 80 and 100 seeds run. |
| Two faults of the tester with spares | sound | A finished node is excused only once ranks leave. A rank that left early was then replaced, which [was a bug](../bugs/finished-ranks-are-replaced.md). Subgroups now also name absent ranks. |
| The checker in jobs with spares | new, and looser than without | Departures are held against the total of faults, and only one rank must stay. Evictions are still counted for each process. |
| `TwoAnswersOfOneNode` | sound | It skips one warning line, and the process must still get in. The old expected failure became two tests. |
| `FaultsInTurn` | as strict | Both seeds stay, and a scripted scene was added. |
| `CheckpointSchedules` counts faults by era; `PowerCuts` counts cuts, not distinct images | sound | The first is still two faults since all copies were made. The second count depended on threads, and every image is still restored. |
| Names, unwinding, runs, `SlowVerdicts` | replaced | Each rule that went has a test of the new one. Those of snapshots and stop notes went with their code. |
| CI, Spin models, planted bugs | as strict | No step was dropped. |
| Three tests of `HalfUnderALauncher` | **weaker, restored** | Their third machine named no run, so it was turned away before it could disturb the waiting half. Each now also runs with `--rejoin`. |
| The ocean's used-up restarts | **weaker, partly restored** | It again demands that the lost rank is named, but only the log does. The error says that "all had called in good time". |
| Row and column steps with four ports may beat their bound | **too wide** | A damaged row rightly may. But any damage exempts every row and column, and no lower bound stands in. |
| Steps in a batch may beat their bound | **unchecked** | They overlap, but nothing holds the whole batch to a bound. |
| `random_names` forces a recovery before it looks for leftovers | **weaker** | A communicator with no name [now stays until then](../decisions/names-are-paths.md). Fewer failures cause one, since a mismatch no longer does. They cannot pile up, since each takes a rank's loss, whose recovery closes the earlier ones: `those_of_lost_ranks_do_not_pile_up_behind_later_namesakes` forces none. |
| `LocalRankMemory`, two tests | **weaker, restored** | They again try buffers of three pages, and run under sanitizers. The message went with its feature: the rank now touches its own memory, and gets `SIGSEGV`. Other nodes may succeed, with the exact sum. |
| `LostPartner`, "many" | **weaker** | A rank that was stopped may wait for its last output, which had to be there already. |
| `Spares.AColumnOfIdleSpares...` | **weaker, partly restored** | Traffic must again be equal, but for an allreduce, whose plan has changed: within 1,000 bytes, or without routers only under a bound. |
| The ocean's files | **weaker** | A read error is tried only on the old format. The kill before the last picture, and the unwritable picture, run without a disk. |
| The audit's faults | **weaker** | [No corruption by the kernel, and fewer different victims in a job](../decisions/one-outside-checker.md). |
| Expected failures that went with no fix | **narrowed** | Fortran's derived and polymorphic buffers, and requests on what is no target, do not compile. Its failed calls keep their output. A blocking call beside a thread still copies, and a table is copied as its operation is made. |

## After `125991f3`

Another independent check, by a model that wrote none of the changes, read every difference in existing tests, checkers, models and their tools up to `2290f17b`, and the later changes to the new tests of named runs and standbys.
It judged by reading, and ran only the week that it restored.

| change | verdict | reason |
| --- | --- | --- |
| A `leave` is no wait while faults recur | sound | The node makes that call itself, and `CommState::finish` tells no rank of it. A program's call that one held up still counts, and so does a node with no outcome until the end. A `leave` also no longer cuts a wait in two. The limit, seeds and faults are the same. So the fall from 11 to 4 schedules in 500 is mostly **a truer measure, and no gain**. |
| A simulated link finishes its packet at the rate to which it heals | sound, but **one-sided** | A real link does so, and the tester had called a link healthy that the simulator kept slow. Its rules and seeds are the same, where an excuse would have loosened them. A packet on a link that slows still finishes at the old rate, as before. The new timing has no test of its own. |
| `tools/hindered-job` | as strict | As many hogs, with the same priority, on the same two cores. The blackout loses the same packets for as long. No assertion changed. |
| `SideStreams` lets go of buffers before it overwrites one | sound | The contract changed, and the driver makes the same call before every notice, at its end and at a halt. The buffer is still overwritten after each packet. The job tests wait for one thread a stream, as there now is. |
| `cut_power` of named runs stops all machines first | sound | The test demands a lost majority, which two deaths in turn do not give. Those have a new test, in which the same attempt must go on. |
| The week's ocean has 400 steps a fault, not 900 | sound | The faults and the limit on waits are the same, two faults were added, and an ocean that ends before its faults fails. |
| The week's last fault | **weaker, restored** | If the ocean reached its end, no new checkpoints on disk were demanded after that fault. |
| The ocean's strikes count other commits | as strict | A step has one commit, not five. The tests still demand the step from which it restarts. Only the campaign's "in a save" is a count that nothing checks, as before. |
| The ocean's bits; `FinishedRanks`; `numbers_go_forward` | stricter | Equal bits and pictures, where six decimals did. An expected failure now passes, with three more demands. Failed restores are checked too. |
| Halos in the tests of plans and of the verifier | as strict | Each flaw is still planted and found, and one more. |
| Restores take 0.5 s, not 1 s | as strict | The tolerances are the same. |
| The drop-in's tests give `1Gbit/s` | as strict | That was the default, and the new one has two tests. |
| The Spin models of checkpoints and meetings; planted bugs | as strict | No assertion or bug was removed. Stand-ins are a choice in the model, so restores without them are still searched. |
| The earlier table's damaged rows, batches and used-up restarts | restored | Each has a bound again, and the ocean's error names the rank. |

## After `0be8b8c2`

A third independent check, by a model that wrote none of the changes, read the differences in existing tests, models, tools and benchmarks, and in the audit's checks and drivers, up to `c9129f65`.
It judged by reading, and ran only what is said here.

| change | verdict | reason |
| --- | --- | --- |
| A node that was put out, and ends with the job, counts as away | **weaker, restored** | It is indeed no way to the nodes behind it. But it was also excused itself, and excuses count in any order, so nothing could blame its eviction. With that mended, seed 8002802574 and 3,151 others pass. |
| The planted bug `rounds-never-turn-to-the-tree` | **void, restored** | It named a variable that the model had lost. Spin refused the model, which passed for a catch. The model catches it again, and the tool now stops unless Spin found an error. |
| The model of rounds, on eight nodes | as strict | Two and three columns have the same choices and assertions. |
| The new model of holders | **too small, widened** | On seven nodes it showed [a rank with no holder](../decisions/lost-rows.md), and so did the real function. |
| `memory_is_bounded` | sound, but **looser** | A local rank's pages counted twice, and once against a leader that has no buffers for them. The allowance is the same. But the most that a leader ever mapped is taken from its peak, whenever each was, so a passing peak of its own can hide by that much. |
| `CheckpointSchedules` counts a second restart | sound | It counts only if the node is alive and holds ranks, so it is a real death. The seeds and the rule of two faults are the same. |
| A job that begins afresh is judged as two | **too wide, narrowed** | The promises allow it once every node was restarted, so the old check was wrong. At first, a loss of half the nodes at any time excused it. That must now be what ended the old job, which may have no later success. |
| By hand, a rank that dies before it has joined takes its node along | **too wide, narrowed** | Its siblings cannot know of a rank that never reached its leader. At first the driver also hid one that had, which is again left for the library to notice. |
| By hand, a heal ends only its own fault | sound | That is what the driver does to the network. |
| The ledger's `refused` restores and exit codes | as strict for the old jobs | A refusal is excused only on over four machines, which no old job has. Its reason is not checked. Codes that were asked for must be exact. |
| The watcher of a killed launcher | replaced, and stricter | The new test really reuses an id. It skips where there is no namespace of process ids, and the old one did not. |
| Two expected failures; `LostPartner`; `random_names`; `OceanFiles`; the week with no `disk-timeout`; a lost majority of disks | stricter | Marks went and bodies stayed, or demands were added. |
| The new test of a hung disk waits for five flushes, not one | **narrower** | It no longer tries a disk that hangs before the launcher's first write there has ended. That takes `disk-timeout` to notice. |
| A guessed rate's sum asks for `ring`; tampering with every round; routes with stops; one more export; the checkpoints' fuzzer; CI's order | as strict | No assertion or step went. |
| The process campaign's job with VMAC | **shifted seeds, restored** | A job's seed is its place in the list, so it now goes last. |
| `SharedWindow` | replaced | Turns went with their code, and equal shares have a test. A link with nothing in flight may now send a little, by design. The limit on bytes over real sockets is the same. |
| `link-roofline` runs as many threads as the row | a truer measure, and **no gain** | It [rose by a sixth](../decisions/threads-on-a-full-machine.md), though tags grew cheaper, so ratios to it cannot be compared with earlier ones. With one pair it is no bound at all: a call takes 0.6 of it. Ratios to peers are measured as before. |
| Halos leave `benchmarks/choices`; large benchmarks look for pauses less often; quiet machines skip the simulator's noise | sound | A halo has no choice. A pause that is missed excuses nothing. That noise was zero. |

A fourth check read two more. The audit's two stages (`06a0eb2e`) are as strict: `TERM_*` may always differ, so they had been one command, and no assertion changed. The test of separate planners compares every hop as before, and now the stops too.

## Which loosened tests were put back

At `b901ad5f`, a review listed 28 changes, and found these 18 neither as strict, sound nor restored. An independent check, by a model that wrote none of them, read how each stands at `de68d559`.
**Eight are restored, two are replaced by tests as strict, and eight were still looser.** That means that a test accepts or leaves out something that it once did not, even if a promise allows it.
The check judged by reading, and played no job. [A later section](#putting-the-rest-back) has the runs. **These verdicts are those of `de68d559`. [The last section](#how-the-looser-tests-stand) says how each stands now.**

| commit | what was loosened | verdict | reason |
| --- | --- | --- | --- |
| `7822cb47` | The ledger accepts a refused restore while two machines are away. | restored | No refused restore is excused. |
| `9d508eb1`, `d78815af` | A job that begins afresh is judged as two. | restored | That is gone, and `never_begins_afresh` was added. |
| `97ac8003` | A disk hangs only after five flushes. | restored | It hangs after the first. |
| `3480a6d8` | `status` is asked only once the next launcher is up. | restored | The lines are the old ones. |
| `bc1e40d4` | The audit's short named run stays out of CI. | restored | CI plays it, and five more with real timeouts. `ledger-wide-*` stays out. |
| `3e951370` | Tests of disks that pause at the start skip after 12 s. | restored | Nothing is skipped. A timer ends the pause after 10 s, so a host that needs over 5 s to stage the case tries less of it. The first of these tests once paused all disks, and now pauses one. |
| `bb11abf1` | Simulated tests get twice the time under sanitizers. | restored | It is 900 s again. |
| `5f391efc` | The benchmark has an untimed barrier after a restore. | restored | It is timed. Losses to a death that were measured meanwhile still leave it out. |
| `88224a23` | `memory_is_bounded` subtracts the most that a leader ever borrowed. | replaced, as strict | Only a leader subtracts, and only pages that are resident in it at that moment and belong to another rank. No passing peak can hide. |
| `d24e6818` | A broadcast's packets need 128 KiB, not 200 kB. | replaced, as strict | The bounds for a sum and for a given rate are back. A broadcast never had 200 kB, and is now held to the rule's 147.8 kB from both sides. |
| `f6eb53f5`, `1ba60dd5` | A protected buffer is expected to crash its rank. | looser then | The crash still passes. A second test demands the message, but [was expected to fail](../bugs/protected-buffer-gets-no-message.md). |
| `562fee2b`, `af35e6e6` | With spares, departures are held against the total of faults, and only one rank must stay. | looser then than without spares | A departure now spends its own holder's fault. But every spare counts as a vote, even a dead one, and exactly half always passes. The benchmark's histories have no check of majorities. |
| `53627680`, `d78815af` | By hand, a rank that dies before it has joined takes its node along. | looser then | The driver kills no sibling, so the library is tried again. But siblings may now exit with 1 if they name that rank, and the job gets 120 s more. A node's ranks are promised to die together. |
| `6654a7aa` | No founder is killed before the run has a name, and the strikes of `steps-homecomings` may lapse. | looser then | All strikes and kills are back. But founders may now give up, naming the node, as promises 7 and 9 allow. Such a job gets 120 s more, even if nobody had to wait. |
| `b901ad5f` | If its faults brought no takeover, a trial kills a holder for good. | looser then, in time | The extra kill is gone, and a missed takeover fails. But [a restart waits](../bugs/test-of-takeovers-may-see-none.md) for up to 6 s, so one that takes a whole `suspicion-timeout` passes. |
| `ca0584de`, `05535e94` | The audit has no corruption by the kernel, and fewer victims. | looser then, in coverage | Corruption is back, by the same rule. Only `mixed-anyone-*` draws victims at each fault, and it has no lossy, slow or flapping links. |
| `3428e65f`, `f5ff4988` | The drop-in's tests link by memory, and cover less of TCP. | looser then, in coverage | Those of `tests/mpi` with real links now run over both. `DropIn` in `tests/jobs/mpi/standby_test.py` ran over TCP, and still has only memory. |
| `55e215cc`, `abf24de9` | An allreduce's traffic beside idle spares need not be equal. | looser then, by nothing that is promised | At the old length a node may differ by 96 bytes, and without routers the lists are sorted first. Totals must be equal, and a second length has no tolerance. |

The same check read the later loosenings that the next two sections found, and that have been worked on since. **Three are restored, two are replaced, and two were still looser.**

| what was loosened | verdict | reason |
| --- | --- | --- |
| Two timings of stops, and one of patience | restored | They are 1 s and 10 s again. |
| Any `reads-input-*` | restored | The mark must say that the input was read. |
| Seed 9002002320 is in no suite | restored | It is `SeededSchedule.ReopensAChildOfAClosedParent`. |
| `PartForms` | replaced, as strict | The old demand [was a bug](../bugs/request-to-save-goes-by-the-last-form.md). Eight cases each have an exact outcome and exact bytes. |
| `GoingBack`, with one place | replaced, as strict | Each rank must get exactly one `restore_needed`, at the step that the new rule gives. |
| Four tests of `Checkpoints` | looser then | Three run with and without the barrier. The fourth's old workload [showed a bug](../bugs/death-is-told-again-after-starting-over.md), and is marked. It checks errors, but no longer culprits or values. |
| `disks.pml` with backups | looser then | A disk may become the only voter, and `backups 2` is in CI. But that disk's own backup is left out, with which Spin finds a run that goes back. End states are not checked. |

The three tests of `Partners` and `writes_its_backlog_on_the_main_thread` were not worked on, and were looser too.

It also read what three fixes changed in existing tests:

| commit | verdict | reason |
| --- | --- | --- |
| `4d3d02ef`, busy relays | stricter | Two marks went, and bodies and limits stayed. The known issue that is left also names all-to-alls and nameless patterns beside cuts, but its test tries only several calls at once. |
| `7ab882cf`, the drop-in | stricter | Three marks went, and bodies stayed. MPICH must now give Open MPI's count of calls. The hang that is left has a marked test of its own. |
| `94fd5db9`, the casting vote | replaced for a new rule, and **looser** in two places | Tests that expected the half without the lowest node to end now demand that it goes on. But `FreshStarts` accepts either a restore or a failure when half are lost. And under a launcher the history checker lets either half go on, without seeing who had the vote. |

## From `b901ad5f` to `16d74477`

**The journal had no independent verdicts on these 106 commits.** The same check read what they removed from tests, checkers and models, or replaced there. It did not read the new tests.

| change | verdict | reason |
| --- | --- | --- |
| [The test of busy cores](../bugs/test-of-busy-cores-forgets-stolen-time.md) | sound | With nothing stolen, the limit is the same. The kernel's count confirms stolen time only for the whole job, not for that timestep. |
| `PartForms.ARequestThatGivesNoTypes...` | **looser** | It expected a restore into another type to be refused, and now expects success. Such a save no longer borrows the last checkpoint's types. |
| Two tests of stops lose `--give-up-after 1s`; one of patience has 20 s, not 10 | **looser** in timing | The assertions are the same. The commit gives no reason. |
| `goes_back.cpp`; a rank's late input; a killed launcher's folder; edited Python modules; `Copies.ThatHaveBecomeDisks...` | as strict | They gained cases, wait for an event, or stage their case every time. |
| Four tests of `Checkpoints` call a barrier before they restore | **narrower** | They no longer restore unasked after a death, whose rule changed. `GoingBack` tests that. |
| `DiskJob` seals the records of an image anew | sound | An image stands for the same disks after a power cut, not for copies. |
| `disks.pml`, `founders.pml`, planted bugs, `never_begins_afresh` | stricter | Behaviours and assertions were added. The new search with backups checks no end states. |
| Partners on one row; names of checkpoints' folders; an address to listen on; harnesses | as strict | Each exact expectation is still exact. |

## After `16d74477`

Five independent checks, by models that wrote none of the changes, read the differences up to `f4b80729`. They judged by reading, unless a row says otherwise.

These were **looser** then. [The last section](#how-the-looser-tests-stand) says how they stand.

| change | reason |
| --- | --- |
| `Partners.AreInAnotherRow...KeepOneCopyEach...` | As strict on a torus. On a mesh any rank may now keep two copies. `SingleFaults` proves that need only up to 12 nodes, and these meshes have 30 and 49. With disks it at first still demanded one copy, and now allows two as well (`fef48c8c`). |
| `Partners.KeepTwoCopiesRatherThanOneFromTheirOwnRow` | The grid went from 2x3 to 3x3. On 2x3 a copy may now lie in its own row, whose loss no job outlives. |
| `Partners.ForDisksLeaveEvenAMachineWithMostOfTheNodes` | Copies in memory may now stay on that machine. Those on disk must leave it as before, and memory is now bounded. |
| `memory_is_bounded`, for ranks that do not lead | They now subtract their leader's memory, so pages that only they touch count for nobody. It is stricter for a leader. The allowance is the same, and the forgery is still one byte over. |
| `GoingBack`, with one place to restore | Any `restore_needed` failed it, and now only one from `restore()` does. The rule changed, and has an upgrade step. Sums and exit codes are checked as before. |
| `writes_its_backlog_on_the_main_thread` | It passed, and is now expected to fail (`bbfba3f2`). Its body is the same: the fix of [a wrong result](../bugs/stopped-worker-passes-for-finished.md) brought this loss back. |
| `disks.pml` with backups | No disk becomes the only voter, since its backup cannot be told from a move. That affects only `backups 2`, which is not in CI. CI's `backups 1` missed a run that went back. |
| A disk's short pause costs no place | A place that is lost after a pause of 10 to 12 s is now skipped, where it could fail. But a hang now fails, where it was skipped. |
| `is_refused_there_after_a_power_cut_too` | It waits for any `reads-input-*`, whatever that says. Its later checks are the same. |

The rest:

| change | verdict | reason |
| --- | --- | --- |
| A founder that claims later makes a checkpoint first | **looser, restored** | The first attempt has a test again (`6dae6d5a`). Founders there now wait for every claim, so it cannot demand that the others begin. The old test, run once on the new code, ended in its skip after 40 s. |
| Property 6 of `disks.pml` | **looser, restored** | It had asked only for a record, and only of disk 0. Every voter now needs one, and its parts unless it was idle (`38056d3d`). |
| The planted bugs `half-of-the-disks-suffice` and `idle-disks-vote-is-not-awaited` | **looser, restored** | The first had grown coarser, and the second had lost its C++ half (`38056d3d`). |
| `RanksOnTwoMachinesOfFive` | **removed, restored** | Run as it was, it is refused for having too many spares. It is back on a valid grid (`38056d3d`). |
| `DisksWithoutRanks.are_read_when_both_files...` | as strict | Nodes retire in another order, since partners changed. It still fails unless its case is staged. |
| The random client reopens a child by its whole path | as strict | The workload changed, to mend the client. It skips no call, and no seed, limit or checker changed. Seed 9002002320, which showed that, is still in no suite. |
| `ADeathAfterTheLastCall...` adds a failed call | as strict | It is narrower alone, but `RanksThatLeaveServeANewcomer...` has the old workload, under the new rule. |
| `GoingBack.ARestoreThatHadNothingToUndo...`; `DiskVerdict` with `--lost-disks`; `without_a_majority_of_its_disks...` | as strict, for new rules | A death stays due past a save. A late machine's parts are waited for, and empty disks are still refused. Of two disks, the senior is now the one that is removed. |
| Exit codes in `checkpoints`, `spares` and `launcher_endings` | as strict | Each is one exact code, by the rule of the first death. |
| `MachinesOfSpares` expects progress | stricter | It still forbids a fresh start, but no longer shows the refusal that it expected. |
| Two tests of rank 0's seat went | as strict | `AWholeCheckpoint.is_read_from_a_spare...` has both cases. |
| `leaving.pml`, `seats.pml` | stricter | They have more behaviours or assertions. The first has no data, so it says nothing of what a repeated call gives, and its new step has no planted bug. The second has no standard input, so it claims more than the code does. |
| Two tests of a mesh that dies in turn wait until a node that goes on has the map | sound, but **narrower** | They waited for any node's word, which was a race. They no longer meet, by chance, a map that only the lost side has heard of. |
| `AnArrayWithoutALength`; `RepeatedLastCalls`, `BesideAFailedBatch`, `ABusyRelay` | as strict | The first still gives a wrong sum: only its heading changed, to "program's error". In the others the old cases pass unchanged, and new ones are marked. |
| `fault_pairs.py` syncs the removal of a disk's filler | sound | A power cut would bring back a fault that had ended. |
| The ledger's `one_outcome`; the week; `status` between attempts; `damaged_data.cpp`; a machine that is away at the end; `bench_inputs`; two machines that lose a disk | stricter | An excuse or a wait went, or demands were added. |
| Fortran's locks and empty arrays; `after_a_death`, `forms_in_requests`, `stored_runs`, `python_builds` | stricter | They have more cases. That of an assumed size has one on all ranks, so it missed [a wrong sum](../bugs/exact-sum-drops-an-assumed-size-array.md). |
| `large_calls`, `lost_packets` | as strict | Lengths and limits are the same. One test still allows 56 MiB, where the manual says 48. |
| Other job tests, their programs and helpers; `tools/known-issues` | as strict | Marks or a suspicion went, names changed, or cases were added. The old cases run as before. |

`fortran_has_no_variable_that_threads_would_share` failed on the variables that track OpenMP's locks. An independent check found each of them safe, but the first new list of exceptions looser,
since it had a pattern. As that check advised, the list now gives each variable's file, and their number.

## Putting the rest back

These runs are by the model that made the changes. The independent check repeated none.

| what was put back | what it gave |
| --- | --- |
| Kills of founders | 5 of 24 `mixed-edges` failed the old check, since founders gave up. Where each was restarted alone, it made others give up: three jobs did not end in 3 minutes. The driver now starts all again. |
| Departures with spares | 3,000 schedules pass. |
| An allreduce beside idle spares | Left-over elements, and without routers a ring's lighter place, fall to other nodes. |
| 900 s under sanitizers | The longest test known took 362 s of CPU, and 487 s at a load of 90. |

The jobs that first failed were played once each, and pass: `mixed-restarts-250203`, `mixed-restarts-250215`, `steps-homecomings-250002` and `wiring-settled-200201`. A seed does not repeat a job's timing.

## The fixes after `b82bf671`

Four independent checks, by models that wrote none of the changes, read what the fixes of disks, splits, batches, modules and membership did to existing tests. They ran no model or planted bug.

| change | verdict | reason |
| --- | --- | --- |
| `OneLostDisk.is_outlived_by_a_run_on_two_machines` is expected to fail; two `TwoDisks` tests lose the disk under a running job | **looser** | After a power cut such a run waits again, as at `b901ad5f`. That is the price of not going back to a snapshot. |
| `TwoDisks.GoOnWithoutTheJunior...` ends beside a replacement | **looser** | It hid [a regression](../bugs/remounted-junior-strands-a-run.md), which has its own test. |
| `need_five_states_a_rank_with_three_spares` is expected to fail | **looser** | Memory was traded for the checkpoint. |
| `disks.pml` lets the senior begin alone if nothing was lost | **kinder than the code** | Its launcher sees every rollback. The real one looks every 5 s. |
| A mesh that dies from its top passes over rank 0's `evicted` | looser in form, and right | Rank 0 is on the losing side. The next restore must still succeed. |
| The history's checker lets either half go on by default; `FreshStarts` takes any restored step | **looser** | Only the simulator kept the rule for jobs without a launcher. The step was not checked. |
| Three tests and the audit expect the lowest half to come back; `recovery.pml` | as strict, for the new rule | No assertion of safety changed. A lost keeper of the casting vote is not modelled. |
| One more export, `note_module` | looser by one name, and sound | Any other still fails. |
| `owned_operations.cpp` resets a table; the careless program signs its operation | as strict | Their tables did differ between ranks. |
| Backups beside a replaced host; snapshots at one moment; `first_voters`; `in_any_order()`; planted bugs that moved | as strict | The assertions are the same, or more endings must be outlived. |
| `KeepTwoCopiesRatherThanOneFromTheirOwnRow` has 2x3 again; marks that went | stricter | The bodies are the same. But the rows on later splits, modules and tables went before all their cases were fixed. |
| A fifth check read the fixes of finishes, missing folders, Python's stops, relays and the drop-in | as strict, or stricter | Marks went, a sleep became a wait for an event, and the exact list of exports has one more. The mark on busy relays names two cases that its test does not play. |
| A sixth read the last fixes of fresh starts, batches, splits, modules and tables | stricter | Marks went, and cases were added. The history's checker has its old rule by default again, and `FreshStarts` checks the step. No checker of real processes declares a launcher yet. |
| The new test of a state that dies with its copy is expected to fail | **looser** | It passed under [a rule that was then narrowed](../bugs/deaths-in-turn-begin-a-job-afresh.md). |

## After `26ac4a54`

These are by the model that made the changes. No other row that is "still looser" has changed.

| what was looser | what was added | what is left |
| --- | --- | --- |
| A takeover may take 6 s (`b901ad5f`). | `ATakeover.WaitsForNoTimeoutWhicheverHolderIsKilled` allows 0.3 simulated seconds, for each holder of the same grid. | Real processes still get 6 s. |
| Victims that are drawn at each fault meet no bad links (`ca0584de`). | `mixed-anything-*` adds lossy, damaging, slow, flapping and reset links. | It is not in CI. |
| The fourth test of `Checkpoints` checks no culprits or values. | It checks both again, and splits its rows. | It is still expected to fail. |

## How the looser tests stand

This is the account of the model that made these changes, after `05d548f0`. **Nobody else has checked it yet.** No seed, workload or limit of an existing test was eased.
Only the first row needed a change to the library: every other stricter demand held at once.

| what was looser | how it stands | what is demanded now | how it was seen to fail |
| --- | --- | --- | --- |
| A protected buffer | restored, unless the program handles SIGSEGV | [The message is back](../bugs/protected-buffer-gets-no-message.md), and must name the right buffer. The rank dies of SIGSEGV, where it once died of SIGKILL. | Both tests fail on `05d548f0`. |
| Majorities with spares, and under a launcher | replaced in the simulator; **still looser** on real processes | Every schedule counts the votes for each map (`tests/faults/ballots.hpp`). Only members of the last map count, in the incarnation that it admitted, and half suffice only with the casting vote. Real processes and the benchmark have only the history's bound, which the benchmark had lacked. | With `either-half-goes-on` planted, 15 of 30 schedules under a launcher fail, and no older check fails in any. Dead voters are tried only by forged votes: leaving idle nodes out of the quorum showed in none of 60 schedules. |
| `FreshStarts`, with half lost | replaced, as strict | It is two tests. If the half are back in time the job must restore, and if they are held back it must fail. Each failing case has its one reason. | With `half-never-goes-on` planted, the first had no restore in 100 s, and was ended. |
| A takeover may take 6 s | replaced, as strict | The same seed and faults run again with a `suspicion-timeout` of 60 s, so a takeover that waits for it is ten times too late. | With a closed link taken for a silent one, it fails and the older test passes. |
| By hand, a rank or a founder dies before it has joined | the old demand cannot hold (1); narrowed | More time is given only while the dead rank's own node waits, or after a founder's death until any process has joined. To give up on a missing process is excused only after the whole `start-timeout`. | Forged records in `audit/excuses_test.py`. |
| The audit's victims | restored | `mixed-anything-*` has every kind of fault. It is not in CI, and before `ca0584de` no such job was. | Nothing was changed. |
| `DropIn` over TCP | restored | Each test of that file runs again as `jobs.tcp.*`. | No bug was planted. A wrong name for the transport fails, so the setting arrives. |
| An allreduce beside idle spares | the old demand cannot hold (2); replaced | Each node's bytes must equal those on the grid without the column, when that is planned by the rule for spares. The older comparison stays. | A planner that forgets the spares where there are no routers. |
| `Partners`, one copy each | the old demand cannot hold (3); replaced | In each of the same cases, the most that a node keeps is exactly one, or exactly two if no choice with one is safe. | A needless second copy on a mesh, which the test had allowed. |
| `Partners`, on 2x3 | restored earlier | | |
| `Partners`, with disks and a large machine | replaced (4) | Copies on disk leave that machine, in equal shares. Those in memory must be safe from every loss that the job outlives. | All copies sent to one writer. |
| `disks.pml` with backups | restored, but for one case (5) | Every attempt that keeps its power must end. An only voter's disk is put back too, unless it would forget a record or an ending. | An attempt that waits for ever beside a backup, which the model had passed. |
| `disks.pml` is kinder than the code | the code has caught up | A launcher now hears of every record of its disk (`4fc65275`). | See that commit's test. |
| Four tests of `Checkpoints`; `GoingBack` | restated for the new rule of restores | An unasked restore must give `restore_needed`, once on each survivor. The fourth checks culprits and values, and has no mark. | Read only. |
| `writes_its_backlog_on_the_main_thread`; a state that dies with its copy | restored | Their marks went with the new rules of stops and of lost states. | They failed under their marks. |
| `need_five_states_a_rank_with_three_spares` | **still expected to fail** (6) | A new test holds that job to the eleven states that its copies need. | Not planted. |
| `OneLostDisk` on two machines; the two `TwoDisks` tests | **still looser** | Such a run waits, and loses nothing. [No rule can tell it from a snapshot](../bugs/remounted-junior-strands-a-run.md). | |

### Why some old demands cannot hold

1. By hand, nothing watches a process before it has reached another. So a leader sees the same, namely nothing, whether its rank was killed then or starts late. It must wait for a late one for `start-timeout`, and then give a start-up error (promise 7).
   So it must do both for a dead one. Likewise a founder that is restarted before the run has a name looks like a process of another job, which promise 9 forbids to let in.
2. A takeover changes no bit (promise 10), but without routers it changes the size of a sum's pieces. So with spares a column owns one stretch of the vector, where it otherwise owns pieces in turn, and the columns' trees are staggered from the start.
   That moves up to 96 bytes, and the rings' lighter places. Equal bytes would need either bits that follow the pieces, or a new order for every sum without spares. The second breaks no promise, but would change users' bits for a test's sake.
3. On a mesh, the loss of a row cuts off all rows behind it. If that takes over half of the ranks and the rest go on, the rest must keep more copies than they are. The test plays each loss out, and searches all matchings.
4. That machine has 12 of 15 nodes, so no job outlives it, and the test checks so. Copies in the other three's memory would guard against nothing, and cost each four copies.
5. A disk that is the only voter and goes back to a backup has the bits that it had then, and no other disk need have changed. So any rule that begins a job in the first case begins it in the second.
   A first try excluded only backups that lack a record. Spin then found a run that resumed after its ending, which is the same case.
6. The job outlives its first row, which has four of its five ranks, so the fifth must keep four copies. Only idle spares that keep copies would mend that.

The check of end states first made the largest search 170 million states, not 68: a guard after `init`'s atomic block doubled every state, and each end added two. As a loop that returns to the same state, it adds none.

**Runs.** The stricter tests on real processes passed five times each at a load of over 100, and those over TCP three times. So did CI's share of the schedules, once.
Eight `mixed-edges` and two `mixed-anything` jobs, from seed 700, had no breach. One of them first crashed the narrowed check, which looked for a field that a launcher's log lacks.

## Tightening what the last checks called looser

This is the account of the model that made these changes, after `53782fb5`. **It is no verdict: nobody else has checked it yet.** No seed, workload or limit of an existing test was eased.

| what was looser | what is demanded now | what that showed |
| --- | --- | --- |
| `replay_causes`: any keeper since the base, or anybody if none was known | The tester looks into the victim's memory as it strikes. That must hold an image or the digests of another lost rank. Its draft counts only while it is in a save. | The old account was also **wrong**: 3 of 8,000 schedules failed on `53782fb5` (749, 2255 and 4618 of `replays`), since a stand-in had the copy, as the design allows. Those three are excused now. |
| `replay_causes`: random inputs in an open batch, judged by the script | Some rank must have had a random number in a batch that has not ended. Outside a batch, it must have had one since the base. | Nothing. At first I counted only a batch that had ended for the second, and schedule 72 found a newcomer that differs in the open one. |
| `replay_causes`: a spoilt timestep, judged by the script | Some rank must have begun the call or the message that spoils it. | Nothing. |
| `replay_causes`: no spare is left | Unchanged. It holds only if the tester counts more lost nodes without a taker than idle ones, which is the manual's cause. | Of 1,200 schedules, it held at no replay that succeeded. |
| The ocean's restored steps, as ranges | The ranges stay, since the timer chooses. Each test also runs with a save before every timestep, and demands exactly step 50, or 25. The picture on a full disk also has a job that makes no step, with exactly 25. | Nothing. |
| The ocean's takeovers never went back | A build that declares nothing replayable must start from exactly 0, 25 and 50. | Nothing. My first aim was at the last step of a save in one run of five, since the victim may or may not have prepared the call that the first death fails. It is one commit earlier now. |
| `tools/ocean-campaign` did not aim at restores | `--go-back` plays that build, aims at each commit of a restore, and at the save after it. `make test` runs both forms. | Nothing in 72 deaths. A `record-size` of 1 kB was tried first, but ranks then still went home by a replay, so the aim missed. |
| The hung newcomer's 700 s | It must be replaced 0 to 2 s after promise 15's limit, for each of its three terms. | It is 1.1 s after. I first allowed 1 s, before I had read that the waiting nodes tell each other once a second. |
| The verifier's doubled windows | The doubling is gone, and a new test holds the widest plan to the bound. | None of 819 long plans with listeners, on up to 33x32, has over 11.4 of the 16 MiB. The gather adds at most 17 packets. |
| `general`'s 540 parts | It has 600 again. The newer families add to the mix, so a count of 1,000 plays 1,060. | |
| `hears_of_a_stop_under_systemd` | All three services must still run after the stop. Each, as the only one left, must tell the late machine and then exit, in a test of its own. | The first form passed 4 of 4 runs, but is a race: the late machine may leave before a second teller calls, which then stays for its day. **That is not mended.** |
| "No messenger without a fault" | A stop near the start or the finish excuses a letter only to a machine whose disk lacked the end as the sender began to close. | **Two bugs**, [now fixed](../bugs/a-host-misses-the-end.md). I first judged the disk at the sender's exit. Then 3 of 100,000 still failed, with a disk that got the end after the sender had closed. |

These needed no change, since earlier commits had put them back:

- `tools/replay-campaign` has had endless faults, with disks too, since `905f8fd2`. That commit also brought back the test that a replaying rank is excused only one failure.
- The launchers' simulator excuses a lost letter only for a host that had heard and then went down, or if all who saw the end did.
- The ocean's files have a read error in the new format, and a kill and a full disk at the last picture with a disk. `LostPartner` has "all have landed".

**Still looser or wide:** majorities on real processes, and the two-machine cases above. `random_names` still forces a recovery. The launchers' checker still counts a refused host's last report.
`replay_causes` excuses two deaths by the script's trades, whoever the two are, and any death in the 5% of schedules with a short record. Of 1,200 schedules, 77 and 74 replays succeeded under those two excuses.

**Runs.** 5,000 schedules of replays pass, and so do 100,000 of the launchers. Of 10,000 with `--prepare`, seed 1000521 fails, as on `53782fb5`: a latecomer that is displaced while it records the finish waits, which is a known issue.

## Verdicts on the changes from `373ec845` to `9facad7b`

An independent check, by a model that wrote none of these changes, read their diffs. It also read those since `039f753c` that no verdict had named.
By the tests' names, three went after `53782fb5`, and each has a successor. No test that passed has gained a mark of a known issue.

### The tightened tests

| test | verdict against `53782fb5` |
| --- | --- |
| The hung newcomer, with 2 s for 1 | **Stricter.** The old test allowed 100 s late, and any time early. The 2 s are simulated, and less than any term of the limit adds. |
| A letter's disk, judged as the sender closes | **Stricter.** It keeps each old complaint, and adds some. But the three schedules that failed its first form were excused, and not mended: a host that gets the end just after the sender has closed is still sent a letter. |
| Random numbers in an open batch | **Stricter.** Both excuses need what the old ones did, and a number that was really drawn. The failure of schedule 72 was the check's, since the manual names that cause. |
| The ocean's strike, one commit earlier | **Stricter**, since the test is new and demands exact steps. The move took a race out of the aim, and not out of the demand. Both tests of takeovers passed 6 of 6 runs, at a load of about 70. |
| The keeper rule | **Stricter, but for one case**: it now excuses a stand-in's death, which the old rule complained of. The manual allows that. It is also less independent, since it reads the library's own store: a library that kept needless images would widen its own excuse. |
| A spoilt timestep; the ocean's restored steps; `--go-back`; the verifier's windows; `general`'s 600; the picture on a full disk | Stricter. Each keeps the old demand beside the new. |
| `hears_of_a_stop_under_systemd` | Stricter. No test has two tellers at once, which is the race that is not mended. |

300 further schedules of replays, from 20,000, passed. All went back 12 times for a keeper, 18 times for a sender and twice for a short record, and 451 deaths were replayed.

### The others

| change | verdict |
| --- | --- |
| One machine's links are shared memory without emulation too (`67e4fff2`) | **Looser, with no change to a test.** Each job under a lone launcher that named no transport stopped trying TCP, which is what real machines use. `tools/process-campaign` kept it for three of its eight such jobs. |
| `replay.pml`: a digest is made as the input moves | **Looser.** One step gave it to its rank and its keeper, so no state had it on the way between them. It still found its planted bugs. |
| Twelve marks that became "limit" | As strict as tests: each is still expected to fail. Each is on its topic's page, the hang of two custom operations too. **The README's count fell from 52 to 28 with nothing fixed**: by these, eight errors of programs and four bugs of compilers. |
| `meetings_test.cpp` | As strict. The closed room went with its flag, and `meetings.pml` and a job's test have its successor. The new test of pieces passes if no meeting ever holds. |
| `meetings.pml` | Stricter. Only its runs of two calls have a node that fails them. |
| The job `meetings`, rewritten on its first day (`3bdbe251`) | Stricter in that the very next call must fail. Looser in that its ranks now wait while the fault strikes, and are in no meeting. |
| The same job, after its independent check (`b2da4b93`, `776e73ac`) | Stricter. Ranks line up before a call that must fail, so that they could meet in it, and three cases are new. The dead node's other ranks no longer make a last call, which was never theirs to make. |
| The slow port with no bandwidth given (`08a7369d`) | Looser than its first form of the same day: two timesteps to name the port, for one. `53782fb5` had no such case. |
| `draw_setup`: odd seeds bundle their coded packets | As strict. With data that shrinks, those seeds now play other packets than before. |
| Side streams, link threads, the provider's scenes, the coder's fuzzer, the audit's crowded jobs, the documents' tests, `check-packages`, `going_home_test`, `other_grids_test` | Stricter: only cases were added. |
| The lists of exports; two planted bugs that follow the code; the tests' new folders | As strict. |
| `d54f0329`: two tests are `@unsanitized` | As strict. They cannot run in that build, and still run in the usual one. |
| `9c771d6f`: a Fortran rank asks for its mark | As strict. It still dies once, at the same call. |
| `373ec845` | It only adds a test. |
| The launchers' simulator with `--prepare`, the recorder's shared results, the audit's new families, `run_verdicts_test` | As strict or stricter. The new excuse for exit code 1 needs `--prepare`, and as many crashes or failures of it as attempts. |

### What was put back

The checker made these changes, so nobody else has judged them. Each restores what `53782fb5` did.

- `tools/process-campaign` plays each of those eight jobs over both transports, with one seed. Two that had lost TCP were run over it, through 250 faults, with no complaint.
- The audit's `churn`, `unpaced` and `beyond-four-gigabytes` jobs, and one test of `LocalStage`, name TCP again. The audit's were listed, and not played.
- `replay.pml` makes a digest in one step, and sends it in another. Its three searches have 1.1, 2.9 and 1.8 million states, for 0.4, 0.7 and 0.7, and no error. All 25 planted bugs are found.

**Still looser.** The audit's families that draw `auto` or `tcp` now try TCP without emulation in only about a third to a half of those jobs, and shared memory in the rest.
Its ledgers on one machine, and the other tests of `tests/jobs` that turn emulation off under a lone launcher, try only shared memory. All that the section above lists as looser remains so.

## Verdicts on the changes after `601d2a44`

An independent check, which wrote none of the changes, read each difference up to `79368475` in the tests, checkers, campaigns and models that `601d2a44` had.
The verdicts are model-labelled, and come from reading: it ran none of these tests. Of the files that are new since then, it read only those that replace a test.

| change | verdict |
| --- | --- |
| `placed_copies_test`: the three scenes of nodes that die in turn | **Another workload.** They have two ranks a node, and one is stopped so that no copy is remade. Without that the loss that two of them demand need not come. With one rank a node they no longer run. Their verdicts are the same, and two marks now call the loss a bug. |
| The launchers' open scenes | **Looser.** The latecomer's has seed 83 for 1000521, since the lease changed the timing. Its bug is not mended, and the old seed is in no scene. A second scene is now expected to fail. Both are in the known issues. |
| A newcomer with an edited module | **Another promise.** It had to finish, and must now be refused. The test ends at that refusal, so it no longer sees the survivors go on. |
| A disk that lacks the source of a going back | **Another promise.** It gives 0 and says so, where it gave 2. The run must still wait, and then go back. |
| ROMS's two tests of netCDF-4 | **Looser in part.** A cycled file, which was never trusted, is now trusted if it is small or its history shows the whole record. A kill is tried at every change, for one, but no longer in netCDF-4. |
| `shelf_test` | **Slightly looser.** It sees that a nameless file is open, where it saw that the very bytes lay in one. Two cases are new. |
| The Fortran module's static variables; the exports | Longer lists, by eleven and two. Each variable is said to be atomic, thread-local or a lock. |
| The frozen machine under `--mpi`, new since `601d2a44` (`f3834658`) | Stricter in that its model has its own session. **Looser** in that it first waits until the launcher has found that, so nothing tries a freeze in the first half second. |
| The newest stored checkpoint, new too (`14eb7039`) | Two whole copies of a run at different steps were refused, and must now be summed. Three other cases must be refused. |
| Every mark names its symptom; `known-issues` lists all | Stricter. No test that had to pass got a mark, and the hung archive's lost its own. |
| `kept_test`, snapshots and hard links | As strict or stricter. One more checkpoint must be kept, an archive must go on after a backup is put back, and power cuts strike both the request and the attempt that heeds it. |
| `kept.pml`, `archive.pml`, `messages.pml` | Stricter, by new claims and six planted bugs. One older bug needs four saves, for three. |
| Schedules of replays | Stricter. With messages, odd timesteps gain a barrier and requests stay open over a restore, so those seeds play other schedules than before. |
| `single_faults_test`, `movers_test`, `plant-bugs`, helpers that moved to headers | As strict. They follow the code. |
| All the rest | Stricter: only cases and checks were added. |

## After copies were remade unasked

A second independent reader judged these three, and each has what that asked for.

| change | verdict |
| --- | --- |
| `deaths_in_turn_test` | The old test required a loss that the remaking now prevents. Its scene stays, and takes either a restore on all ranks or a loss on all. Two scenes hold the remaking up and require the loss, and one waits for it and requires the restore. |
| The ocean's second strike, at call 218 for 216 | As strict. The remaking adds up to two calls before it. In 8 runs each, 216 and 217 began at step 49 or 50, 218 and 219 at 50, and 220 at 50 or 51. |
| The planted bug `a-move-without-third-copies` | It follows the code, and is planted in the move alone. |
