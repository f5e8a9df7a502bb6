# A check of inputs, code and disks

An independent check of the rules for standard input, the comparison of code, stops at a checkpoint and disks. It read the code, chose faults, and played each once on real processes on one machine.

## Standard input

| tried | result |
| --- | --- |
| A wrapper keeps the end of a file of 17 MiB in a shared file. No fault. | **Wrong, and fixed.** The spare's wrapper wrote zeros over rank 0's bytes, and nothing was refused. A copy is now [whole or empty](../decisions/a-spare-has-a-copy-of-the-input.md). |
| A spare sets `O_NOATIME`, reads, and takes rank 1. | **Wrong, and open.** It is not refused, and keeps rank 0's bytes. |

So a spare now gets no byte that is not the input. But whether it has read any is still detected. No design without detection was found that keeps today's programs. These were weighed by reading:

| design | what goes wrong |
| --- | --- |
| A pipe on which nothing comes | No read can be wrong. But each program that reads early hangs at its start, and one that asks for the size skips its input as rank 0, in silence. |
| An empty file, always | It is exact for every rank but 0. That one is told a wrong size, and still needs detection. |
| Nobody has input before `join()`, or everybody has | Each life of a rank is alike, so no fault changes a result. But a program that reads early gets another result than today, with no fault and no error. |

A mount with `noatime` plays no part, since the copy is in memory. By reading, a program that asks before `join()` whether its input is a pipe is told no on a spare. Like the size, that leaves no trace.

## Code

| tried | result |
| --- | --- |
| All ranks import a module before `join()`, reload an edit, and save. Then one dies. | Its newcomer is refused in `join()`, as on `05d548f0`. To save after the reload does not help, and the manual now says so. |

By reading, the extra part breaks no `start_save()`: the first after a restore from disk takes any size, and `start_over()` saves the part too.

## Stops and disks

| tried | result |
| --- | --- |
| A machine sleeps through a stop, and wakes while a new `resume` gathers. | **Wrong, and fixed.** It gave its ranks the stop's order, which spread, and the new `resume` exited with 75. It now just leaves. The scene `a_machine_that_wakes_after_a_stop_ends_no_new_resume` failed before. |
| 60 such scenes in the launchers' simulator, with pauses and cuts, 1 s and 20 s before the stop | **Open** in 13. A sleeper that already has the order or the request passes it to the new `resume`, which has joined its old attempt or begun the next with it. Nothing is lost, and a second `resume` goes on. |
| The sleeper wakes once attempt 2 runs: a machine or a standby, with its own disk or a shared one. | It joins. Within 2 s of that attempt's start, a messenger's last call can still end it with 75. A stale report of a disk was blamed first, wrongly. |
| The sleeper reboots while messengers wait. The first host sleeps, and is replaced. | The next `resume` goes on. |
| Standbys sleep through two stops. | They do not exit, since attempt 2 never heard of them. The manual says so. |
| A shared folder is swapped with another run's 1,625 times in 20 s. | Both `resume`s soon exit with 2. The other run's files are unchanged, and the run then goes on from its last checkpoint. |
| One of three disks is rolled back under a live run, and the power fails. | It goes on from the last confirmed step. |

Not tried: mounts, cuts on real processes, and a Python checkpoint that C++ restores, beyond the tests that exist.

## Verdicts on the changed tests

| test | verdict |
| --- | --- |
| The checker's rule for the casting vote | **Right.** A vote is taken once, as member or as successor, and the process remembers which through `rejoin()`. One that took it as a member does not offer it as a successor. The rule accepts only the very life that held the rank, in that very change. It does not ask whether the lower half had gone on, but then one number has two outcomes, which is a breach of its own. |
| The eight deleted tests of reloads, and the reversed one of a library | Not as strict, by the rule that withdraws their promise. The stories of a reload on one rank remain, with exact sums. |
| `ComparedModules.a_newcomer_with_an_edit_kills_no_survivor` | As strict for survivors. |
| `AFileAsInput`'s early reader of another rank | Not as strict: with a file, that program now ends with 1 at any death but rank 0's. It is a break, with an upgrade step. |
| The other tests of input, and the exports | As strict. |
| `SingleFaults`, `SecondPartners`, the fresh snapshot and `AMeshWithTwoRowsOnEachMachine` | As strict, or stricter. |
| `ASnapshot.*` | The proof holds: the two histories leave the same bits, and promise 13 forbids waiting in the first. The tests fix the exact step. |
| `TwoMachinesWithDisksAndSparesOnOne.*` | The sums are right, but they prove only that *ranks* cannot keep those copies within the bound, as the entry says. It is a limit of this design, and not an impossibility. |

The check changed one test. `ASpareThatReadsEarly.takes_no_rank_if_the_file_is_too_long_to_copy` became `ALongFile.*`, since such a spare no longer has zeros.
