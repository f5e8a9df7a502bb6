# Replay, coding and an MPI model on many machines

## The questions

They were written down before any machine was started.

1. **Do 64x65 nodes of four ranks, scaled to fit, keep their clock and their bits, with each of three deaths leaving them at most 10 s behind? Does going back stay within 30 s?**
   That is 16,640 processes and 330 GB at scale 50. It takes 32 machines of 8 cores, [as before](target.md). `05d548f0` runs on the same machines, in turn.
   We expect the same bits, deaths of under 10 s, and a missed clock, since timesteps took 7.1 s there.
2. **At full size, does a node's death cost under 10 s, with every node within 2 GB? What does a destroyed machine cost with a spare row, and what does coding gain?**
   A node's bytes do not depend on the size of the grid. So nine machines of 4 cores will do: 3x3 with a node on each, and 4x3 with a row on each of four.
3. **Does an unchanged MPI model outlive a destroyed machine?** MITgcm needs three of those machines, one of them spare, and a folder that they share.

All machines were virtual, with AMD EPYC cores, and their traffic went through tunnels on their own cores, with round trips of 2 ms or more. Their speeds vary between runs, and from one to another.
Each job ran once. None had a wrong result or a split outcome, nor a conflict where links were emulated. All this used 216 core-hours. Times are in seconds.

## The target on 32 machines

    benchmarks/deaths write workloads/replay.toml --deaths 3 --unrepaired 3 > deaths.toml    # or forecast.toml
    gridcast bench deaths.toml --scale 50 --machine-bandwidth 80Gbit/s --hosts ... --key-file ...

**It keeps its bits, and misses its clock.** The jobs ran in this order. Timesteps leave out saves, the first, and those with a death.

| job | commit | timesteps: least, median, most | deaths lost | saves | behind after 16 timesteps | stolen: median machine, worst |
| --- | --- | --- | --- | --- | --- | --- |
| Replay | `53782fb5` | 7.05, 8.20, 8.90 | 9.8, 9.4, 9.8 | 7.1, 10.1 | **79** | 4%, 42% |
| Going back | `05d548f0` | 7.33, 8.57, 9.01 | 10.9, **55.4**, **31.9** | 7.8 to 13.1 | **165** | 3%, 53% |
| Four timesteps, with `broadcast=scatter-collect-overlapped` | `53782fb5` | 7.49, 7.57, 7.70 | | 8.0 | | 2%, 55% |
| Going back | `53782fb5` | 6.92, 7.44, 8.24 | 8.9, **45.7**, 23.5 | 7.6 to 8.8 | **128** | 5%, 40% |
| Four timesteps at scale 200 | `53782fb5` | 7.70, 7.80, 7.94 | | 3.0 | | 4%, 45% |
| No faults, with the worst machine replaced | `53782fb5` | 7.23, 8.30, 8.93 | | 11.7, 7.0 | **56** | 10%, 42% |

The three jobs with deaths each had all 64 digests of the last. A new map took 0.4 to 0.7 s, and 1.5 to 1.7 on `05d548f0`.
A loss is counted from the lower median of the first four timesteps, 7.35 in the first job. So no death found the job on its clock, and "10 s behind" could not be tried as it is stated.

Each machine's stolen CPU, in percent of its 8 cores, for the same six jobs:

     1  1  3  0  0  5  0  2  2  5  5 11  4  6  4  4  1 42  8 16  2 16 16  2 22  8  3  3  3  6  5  1
     1  4  4  1  0  2  1  1 27  1  7 34  4  4  1  6  1 53 14 12  2  3 16  1 38  1  1  1  1  3  2  5
     2  3  2  1  1  1  0  4 29  2  4  3  2  9  1 13  1 55  3 22  2  2  8  3 25  1  2  0  1  5  0  7
     5  1  6  7  1  5  3  4 11  3  8  6  4  9  3 15  8 40  9 18  1  3 13 15  9  2  5  4  4  6  2  5
     4  2  7  5  2  4  1  3  1  0  2  3  5  9  6  6  7 45 12 28  1  4  9 24  9  2  2  1  1  3  2  9
     3  5  9  4  2 19  2  6 22  2 13 26 14 11 10 16  6  7 17 32 42  6 17 19 12 14  9  8  5  6 25  3

### Where the time goes

| suspect | finding |
| --- | --- |
| Too few cores | No. The median machine was 30% busy, and none over 46%. |
| The tunnels' CPU | 4 to 5% of a machine, by `perf` on three. |
| Bytes | No. A quarter of them, at scale 200, changed only the saves. A broadcast that sends a ninth as much between machines changed nothing. |
| **The worst machine's stolen CPU** | In each of 39 timesteps some machine lost 25 to 59%. A line through them is 6.15 s, and 0.037 more for each percent, with a correlation of 0.63. Every port is full, so a stop anywhere is never made up. |
| Replacing that machine | No help. Its successor lost 7%, and another then lost 42%. More machines would be more draws for the worst. |
| Our code | No function of the library had over 1.7% of a machine, and that was the wait for events. The best steps were 2.98, 0.73, 0.41 and 2.84, against bounds of 2.05, 0.51, 0.13 and 2.05. |
| Plans after a new map | The first broadcast takes about 1 s longer, in the next timestep, which `seconds_lost` leaves out. The planner's thread had 3% of a machine around a death. |
| Saves | Each sends 655 MB out of every machine, which took 7 to 13 s. |

The line's 6.15 s is far outside what was measured. It suggests that quiet machines would only just miss the window, and [the simulator](../decisions/large-real-jobs.md) agrees: 5.5 s with no noise, and 6.6 with these round trips.
The late death cannot go back within 30 s at this pace: three timesteps of 7.4 s and its own 6.8 are 29 before any restore or save.

### Asked again

**Do the shorter tally, the digests that follow their calls and the new timer of saves bring the clock or the deaths nearer?** `104bac84` and `53782fb5` take turns on another 32 machines.

That set was far more starved, and my time limit ended both jobs, after 8 and 10 timesteps. In each, the first death's timestep had three maps, and in the first job 19 links between two machines were cut. No node was evicted.

Neither job reached its third death. **Does `104bac84` keep all its bits through three, and what do they cost on a less starved set?** A third set of 32 was to show that, once, and `53782fb5` followed it there.

| set | commit | timesteps: least, median, most | deaths lost | the same, from that median | saves | digests alike | stolen: median machine, worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Second | `104bac84` | 12.8, 14.9, 15.8 | **41.5, 27.4** | 39.5, 25.5 | | 32 of 32 | 19%, 59% |
| Second | `53782fb5` | 11.3, 11.9, 14.8 | **24.1, 37.8** | 24.1, 20.1 without its save | 17.7 | 40 of 40 | 18%, 59% |
| Third | `104bac84` | 6.90, 7.92, 9.72 | 5.9, 7.0, 6.0 | 7.0, 8.2, 7.1 | 7.4, 5.1 | 64 of 64 | 5%, 28% |
| Third | `53782fb5` | 7.21, 7.98, 8.87 | 9.0, **10.8, 11.1** | 8.4, 10.2, 10.5 | 7.0, 10.9 | 64 of 64 | 5%, 21% |

    14 36 19 19 41 41 12 19  1  9 22 19 11 26 17 59 37 15  1 13 51 17  8  9 21 36 38 17  6 38  1 55
    15 50  8 12 34 22 14 20  4 20 19 14 30 17 20 56 37 11  0  8 37  9  2  7 22 26 45 15  3 20  0 59
    10  3 28  8  3  1  6  9  4 18  7 11  3  8  3  7  3  6  1  4  3  2  4  1  5  2  3 14 21  2  6 10
    17  4 17 16  2  2  5 21 16  5  6  6  2  2  3  5  2  1  4 12  2  5 17  1  2 16  3 12 16  7 11 12

On the third set a death cost about 2 s less than before, and the gather took 0.41 s for 0.62. The newer job's first timesteps were its slowest, so its reported losses are about 1 s too low.
**The clock is no nearer**: the jobs ended 72 and 80 s behind. On the second set the newer code was the slower, and one pair of runs cannot tell that from noise. Going back was not run again.

## Full size on nine machines

Four had 8 cores, and five had 4. This is `53782fb5`. **They failed `gridcast check`**: seven lost 13 to 26% of their CPU, and links carried 0.8 to 2.4 Gbit/s.
Emulated jobs were so slow that I tried two timesteps of the main job in three ways. They took 6.8 and 6.0 s emulated, 4.7 and 4.1 with `--emulate false`, and 7.2 and 8.0 with `--latency 2ms`.
So the later jobs ran without emulation, and were often as slow.

### A node's death

The workload is the one above on 3x3, with a node on each machine. "One rank" has a state of 256 MB. "Four" have 64 MB each, and `shared_buffers`. The third death is the root's. All fifteen were replayed.

| job | timesteps: least, median, most | deaths lost | largest node, GB | stolen from each machine, % |
| --- | --- | --- | --- | --- |
| One rank, emulated | 6.3, 8.5, 11.3 | 3.9, 9.5, 4.2 | **2.01** | 6 6 16 4 16 12 7 26 3 |
| That with no faults | 7.2, 9.1, 11.5 | | 1.84 | 7 4 23 3 3 13, of those with ranks |
| Four ranks, emulated | 7.3, 10.1, 11.5 | **12.6, 11.7, 10.4** | **2.02** | 2 19 22 3 18 7 3 14 24 |
| One rank, `--emulate false` | 6.4, 9.0, 14.0 | 7.6, 7.2, 5.3 | **2.01** | 13 10 27 1 11 18 4 32 3 |
| Four ranks, likewise | 5.9, 8.4, 9.8 | 6.1, 8.6, about 5 | **2.11** | 9 31 24 1 8 21 5 27 10 |
| One rank with the global ocean's fields, likewise | 2.3, 3.6, 5.5 | 5.4, 6.2, 2.7 | 1.96 | 2 16 17 1 1 18 3 12 10 |

- **Only the coded job kept near its clock**: it was at most 9.5 s behind, through all three deaths. The others fell 59 to 96 s behind. Its deaths struck at 1.9 s, since its timesteps are shorter.
- Timesteps varied by more than a loss, so each loss is uncertain by some 3 s.
- With one rank, survivors held 1.66 to 1.69 GB, spares 1.84, and newcomers up to 1.96. Only the root, or its newcomer, passed 2 GB. That is from each process's peak resident memory. The summary's "largest node" said 1.79 for the job with no faults, since it leaves idle spares out.
- My own time limit ended the two emulated jobs with deaths, after 15 and 12 timesteps. The first's 60 digests were those of the job with no faults. The second's were not compared.
- The last three each had all 64 digests of an undisturbed run on one machine, with `--placement found:nodes`. I first gave that run `--placement nodes`, which is a setting, and so chose another sum.

**The benchmark said that one death had lost nothing.** It is the "about 5" above, which is from the timestep log's clock. Four ranks' buffers make a timestep run in two parts, and the death fell between them.
Survivors sat out the replay in an untimed barrier, and only the new map's 0.3 s were charged. Now all the time until the next part is. Earlier figures were too low wherever a replay began between parts.

### A destroyed machine

That is 4x3 with a spare row, one rank a node, a row on each of four machines, and `--emulate false`. The machine of row 1 was destroyed during a sum, so it fell silent.

| run | the timestep that it struck | lost | later timesteps | a save then | largest node, GB | stolen, % |
| --- | --- | --- | --- | --- | --- | --- |
| Undisturbed | | | 4.7 to 9.8 | 4.9 | 1.78 | 9 17 5 |
| First | 30.1 | **22.8** | 5.1 to 7.5 | 6.3 | 1.95 | 19 14 7 13 |
| Second | 26.0 | **20.1** | 4.4 to 7.4 | 7.5 | 1.87 | 2 1 9 18 |

Both were replayed, with all 40 digests. Three silent deaths at once are allowed 45 s. One machine took in 2.5 GB in that timestep, against 0.7 in others: all three states go to the spare row's one network.
So by calculation the cost grows with the row's length, unless each node has a network of its own.

### Coding

The main job on 3x3 with `--emulate false`, and MITgcm's fields. `off` and `auto` took turns. Each figure is the median of three timesteps, and all digests agreed.

| fields | `compress` off | `auto` | bytes sent |
| --- | --- | --- | --- |
| A global ocean | 8.22, 5.56, 3.41 | 4.89, 2.67, 2.15 | 47% |
| Open sea | 7.03, 4.02, 5.27 | 4.49, 3.99, 5.27 | 95 to 98% |

So the global ocean took 0.48 to 0.63 of its raw time, and open sea gained nothing that this noise shows. The worst machine lost 9 to 42% of its CPU in each timestep.

## MITgcm through a destroyed machine

The baroclinic gyre of MITgcm `ad2021c8d` ran unchanged on Debian's Open MPI 4.1, as [the manual](../../docs/mpi-models.md) has it: four ranks on 3x2 with a spare row, on three machines, with pickups every 40 steps.
Their kernels had no NFS, so the shared folder was MooseFS 3 over FUSE, with its caches of names and attributes off, on a fourth machine. The launchers first waited, and said to give `--may-differ` for a variable that named each machine.

The second machine was destroyed at about step 374 of 400. **The run went on by itself from step 360, and its last pickups had the bytes of an undisturbed run under `mpirun`.** The two survivors lost 1 and 5% of their CPU.

| seconds after the fault | what happened |
| --- | --- |
| 6 | Spares had the ranks. |
| 9 | The launchers left the attempt. |
| 13 | **Attempt 2 failed**: `cannot write record/attempt-2-...: File exists`. |
| 17 | Attempt 3 began. |
| About 24 | The model was computing again. A step then took 0.45 s. It had taken 0.16 at first, and 0.27 just before the fault, which is not explained. |

I take the failure to be both machines' creating the same claim at once. FUSE looks a name up and then creates it, so the loser is told `EEXIST` although it did not ask for `O_EXCL`.
Such an `open()` is now made again. The test plants that error; the fix was not run on MooseFS.
