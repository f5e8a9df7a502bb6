# A check of MPI programs, second processes and sites

An independent check of `--mpi`, of the process that holds rank 0 on a spare, and of the fixes for sites. It ran on one machine, whose load was 45 to 85 on 32 cores whenever it was read.
"Machines" are launchers on loopback addresses. Reading the code found most of the bugs, and random faults only the delay.

## The record

A C++ program of 8 ranks drew its messages from a seed: up to 1.6 MB, five datatypes, plain, synchronous and persistent sends, and nine ways to receive, with wildcards, probes and cancels.
Each step also had a collective on the world, a copy or a split. Ranks logged every send, receive and result with its checksum, and wrote restart files slowly and in place.
Each logged event had to equal that of plain `mpirun`, and each finished step had to have all of its events once.

| jobs | faults | receives | wrong |
| --- | --- | --- | --- |
| 4 named runs of 900 steps on three machines: Open MPI 4 (twice), Open MPI 5, MPICH 5 | 92: killed ranks, also while saving or starting; killed PMIx servers and launchers; power cuts; stops; ranks, launchers and machines frozen for 1 to 12 s | 229,488 | 0 |
| 3 more, one of each MPI, after all fixes | 76 of the same | 173,130 | 0 |
| 3 plain runs, one of each, one of them emulated and with spares | 141 strikes and heals: cut, reset, corrupt, stalled and flapping links, and pauses | 165,024 | 0 |
| A Fortran and an mpi4py program, which check themselves and keep no log | 10 and 12 of those | | 0 |
| MITgcm's gyre with rolling pickups, and ROMS | 3 kills in a write, 2 frozen machines that woke later, a stop | | 0: the last pickups and the history have `mpirun`'s bits |

MPICH's runs had no matched receives. With them, the program crashes inside `MPI_Mrecv`, as it does over libfabric's own `tcp` without Gridcast. A two-rank program did not, and the trigger was not found.

## Bugs

Each is fixed, and its test failed before.

| what happened | test |
| --- | --- |
| **Lost message.** Under MPICH, a receive from any rank was said to be cancelled after it had taken its message. | `Messages.are_not_lost_to_a_cancel_that_comes_too_late`, which can fail only with `OTHER_MPI` |
| **Old results.** A named run in a used folder began from the earlier experiment's last pickups, computed nothing, and finished with 0. The manual's steps 2 and 3 lead there. | `takes_no_pickups_of_an_earlier_run`, `takes_no_record_of_an_earlier_run` |
| **Different code in one job**, if a linker gave the executable and a library one build id. `039f753c` refused it. | `is_another_though_its_linker_gives_all_files_one_build_id` |
| **Different code in one job**, if a module changed before a late start-up hook, as by `site.addsitedir()`. `039f753c` refused it. | `is_refused_if_it_changes_before_a_late_start_up_hook` |
| MITgcm's command, killed between two links, left a set without a package that passed for whole. | `loses_no_package_wherever_it_is_killed_as_it_names_a_rolling_set` |
| ROMS's command, killed between two renames, then trusted an overwritten netCDF-4 file. | `trusts_no_overwritten_netcdf_4_record_after_it_was_killed_itself` |
| The children of `--prepare` outlived a killed launcher, and ran beside the next. | `leaves_no_process_of_its_prepare_when_its_launcher_is_killed` |
| **Hang.** A stopped second process held the job, since its node still answered. | `loses_the_rank_to_another_spare_if_it_is_stopped` |
| **Hang.** With spares, a script's second MPI program began attempt after attempt. It is now refused. | `with_spares_is_refused_a_second_mpi_program_in_its_script` |
| Launchers went back into an ended attempt that a frozen machine offered as it woke. Three gaps were of 20 s, and the one whose logs were read had this cause. | `does_not_go_back_into_an_attempt_that_a_frozen_machine_offers_when_it_wakes` |

Two fixes have a price. `MPI_Cancel` waits for a message that has matched. And the launcher cannot tell a wrapper's program from a program's helper, so a stopped helper of a second process silences its node too.

An edited Python script still ends a job whose rank 0 dies. Starting a held copy would change `__file__` and `sys.path`, and leave edited modules as they are, so no sound fix was found.

## Promises

| promise | verdict |
| --- | --- |
| MPI's messages arrive once, whole and in order, and collectives are right | Held under Open MPI. Broken under MPICH by the cancel, and held since. |
| A cut link only delays the program | Held |
| A death ends the attempt, and the next has the bits of an undisturbed run | Held |
| It computes again within 15 s | Broken by a machine that woke. Since then, 13.7 s at most. A machine that was killed before `MPI_Init` took 25 s to the end of a 7 s job, before the last fixes. |
| No half-written restart set is chosen | Held when the model was killed. Broken twice when the command was, and fixed. |
| `--prepare` runs once, and alone | Broken, and fixed |
| A stop reaches the model, gives 75, and can be resumed | Held |
| An interrupted run is not taken for finished | Held, with a model that exits with 0 on SIGTERM: to one launcher, to all, to a spare's, and to the ranks first. Held too for a script that fails, or a machine that is lost, after `MPI_Finalize`. |
| A run that gains no step is given up | Held for a failing script. Broken by the second program. |
| An old attempt's machine that wakes spoils nothing | Held in those runs. None was frozen in a write on purpose, which the manual excludes. |
| Only neighbours' links are used; bounded memory; standbys; MPI under Slurm; speed | Not tried |
| A process holds only a rank whose input it has | Held in 20 jobs on a pipe, with one and two ranks a node, and in one under `srun`. The host was killed before the second attached, also behind a wrapper, or stopped before and after. The second was killed or slow. Another rank died, a node restarted, or the job was stopped meanwhile. |
| A stopped rank 0 is taken over | Broken in 4 more such jobs, and fixed. Two of them then did not exit, since the check's own script never opened its gate. With that mended they did. |
| Different code never joins one job | Broken twice, and fixed |
| An old copy never passes for its disk | Held on unionfs: `cp -a` into the same folder, `cp -al`, and `tar` beside the newer anchors. File servers that copy birth times were not tried. |

## Tests that their authors changed

| test | verdict |
| --- | --- |
| The 13 rows on standard input | As strict. Each that awaited a refusal now needs the job to go on with only the right sum. The one assertion that went was of a deleted warning. |
| `waits_for_a_machine_that_missed_the_upgrade_of_a_library` | Stricter |
| The two scenes that left `open/` | Unchanged, and now must pass |
| `hears_of_a_stop_under_systemd` | **Looser.** It needed all three services to exit at the stop. Now they stay, two lose their power, and only one's exit is checked. It had never passed. |
| "No messenger without a fault" | **Looser than its first form**, though `039f753c` had no such check. It excuses by the time of a stop, and not by a disk that lacks the end. Of 20,000 schedules it excused 26. In 3 a host's disk lacked the end. The other 23 had standbys, whose disks were not looked at, and a stop near the start. |
| "A majority has the claim", judged before `--prepare` | As strict, by reading. That command is an attempt's first writer, and the loss of a disk after that moment was never a complaint. |
