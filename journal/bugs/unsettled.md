# Failures that nothing explains

Each is a bug until it is shown not to be. None has a test, since nobody has brought one about with certainty.

- **Making communicators on several threads** hung or crashed 3 of 94 jobs under the drop-in, inside Open MPI. That program was not kept. Another has four threads a
  rank, which make, sum on and free communicators by `dup`, `split`, `idup`, `create` and `create_group`. Of 300 jobs under the drop-in and 300 without it, none hung or crashed.
  In two on each side, at a load of several hundred, `mpirun` said that a rank had exited improperly. One longer job without the drop-in ran past its 40 s, where the others
  took most of that. So the host is neither blamed nor cleared. The drop-in's own code has been read for races. Two threads in `MPI_Comm_create_group` could both
  set up the parent's twin, which [is mended](mpi-twin-set-up-twice.md), but they wrote the same values, so that explains nothing. 48 more jobs with three such threads a rank ended well, half under each host.
  An independent tester has since had 3 of about 20 such jobs hang under the drop-in, and 0 of 10 without it. In the two whose stacks were taken, every working thread was in Open MPI's own constructors, nearly all in `ompi_comm_nextcid`.
  A correct program of three ranks, whose threads duplicate overlapping communicators, hangs Open MPI 4.1.4 in that function with no drop-in, in 4 of 4 jobs. That this is what the others met is likely, and was not proved.
- **`Ocean.every_kind_of_death_changes_no_bit_and_needs_no_disk` ran past its 300 s once**, at a load of over 200, just after restores had gained stand-ins. Its log was not kept.
  The same campaign then passed about 40 times, in about 80 s each under such load. It may have been only slow.
- **`runtime.Processes.NothingOnDiskMatters` failed once**, under ThreadSanitizer at a load of several hundred: a node's `map.toml` still held its old text. A node that ends
  waits 2 s for its disk, as it always has, and the write may have taken longer. That was not shown, and the test is unchanged.
- **`openmpi.Differential.random_calls_with_two_ranks_a_node_match_the_host` timed out once**, at a load of about 400, in its run without the drop-in.
- **Two tests failed once each in a run that had a small share of a host at a load of about 500.** The commands of docs/observing.md, which need 50 s of CPU now as before, ran past their 300 s.
  In `careless.every_success_is_right_in_python`, two jobs never started, and in the one that was read two nodes were still missing after the 12 s that they have. Starvation would explain both. Neither test was changed.
- **`launch.SlowHost.WithOneNodeIsNamedForItsPortAndNotForFourLinks` failed once**, at a load of about 700: a healthy link beside the slow port was cut for a while. That was before the last changes to how ports are measured, and was not traced.
  It did not show in 42 more such jobs, three to a core beside a busy loop, all of which named the port. One suspect was the thread that dials a stalled link, whose lateness
  could pass for no answer. But with every such call dropped by a firewall, five jobs cut no link. Faster jobs have since [blamed a healthy link](slow-port-gets-healthy-ones-blamed.md).
- **One job under MPICH over TCP ended at once**, of over 1,400, and [its output was not kept](mpich-hangs-in-finalize.md). [A stranger's call](test-of-mpich-is-called-by-a-stranger.md) would explain it.
- **MPICH from 4.1** may have no barrier in `MPI_Finalize`. The drop-in [adds one](mpi-finalize-callbacks-hang.md), which has run only under Open MPI and, through its launcher, MPICH 4.0. No later MPICH was to be had.
- **A second `mpirun` once exited with 0 beside the orphaned launchers of a first**, for an independent tester. Its output was not kept with the report, and it was not tried again. A command that has an earlier
  launcher restart its nodes does exit with 0, and says so. Whether that is what happened was not shown.

These have since been traced and fixed: [seven leaders that peaked at up to 61 MiB, and calls that stood still for 11 s](padding-fills-memory.md),
[two real jobs that never ended](tester-waits-for-a-rank-that-cannot-start.md), [nodes on a starved core that were evicted](starved-node-is-evicted.md), and
[a healthy one that fell silent](node-waits-for-its-planners-lock.md) among 256 that were planning on one crowded core.

Two flaws in waiting for exactly half of the nodes had been found only by reading. [A refusal that never lapsed](launcher-remembers-a-refused-half.md) was brought about, and is fixed.
The job's mark, which was not made again once it had expired, [no longer exists](half-the-nodes-restart.md).

mpi4py's `test_cco_vec` once ran past 100 s under the drop-in, on a loaded host. It is slow, and does not hang. With `threshold` at 0, each of its four ranks makes 36,720 taken calls of a few bytes.
At a load of 70 to 120 on 32 cores it passed in 69 s and 91 s. With the default settings it took 3 to 4 s, as under the host alone.

MPICH's own `cxx/coll/redscatblk` fails when the drop-in takes its calls. It looks for the result of `MPI_IN_PLACE` in its own block, where the standard puts it at the start of the buffer.

One lead was no bug. A new subgroup's first call has the number 1, on all its members, since opening it takes 0. Nothing promises another, and `next_sequence()` gives it.

## Silent jobs under ThreadSanitizer on a starved host

In one run of `careless.no_ending_spoils_a_success_in_cpp`, 3 of 43 jobs said nothing for 40 s, and were called hung. In the same minutes a rank of
`runtime.Relay.ThatDropsMostOfALongFrameHasItsConnectionClosed` said nothing for 60 s. Other jobs were spinning on every core, and these took 11 to 25 s just to join.
Both tests passed before that load and after it. Starvation is likely, but was not shown.

## A blackout that went unnamed on a starved host

`bench.HinderedJob.ABlackoutIsNamedAsRetransmissionsOnItsPath` failed once, under AddressSanitizer, while other programs took 99% of the machine. Ranks had waited 3.5 s for a core in that timestep,
and the blackout lasts 2 s. By reading, `judge_path` excuses a stall that is shorter than the absence of either end, which would explain it. The report named busy cores, and pointed to the 176 retransmissions. That has since been [brought about and fixed](starved-ranks-hide-a-stop.md).

## A flapping link that kept its share on a starved host

`runtime.Links.OneThatResetsEvery20MsDoesNotStopAJobOn8x8` failed once, at a load of about 700. Every sum was right, but the link was neither cut nor given a lower share. That came back in 3 of 48 runs
with sixteen such jobs on six busy cores, some at a low priority, and in none of 72 with less load. In those three the map had changed once or twice, and the link kept its full share for 5 s more.
The node makes those resets itself, and only while it runs, so it may have seen fewer than the three in a row that mark a link. That was not shown. The test is unchanged.

## Evictions on a starved host

An independent check ran a job beside 300 busy loops on its core. One node was evicted twice with no fault, while another of its threads ran on time. That was one run, and [the verdicts](../measurements/promise-verdicts.md) have it.
On another starved host, a tester saw a node behind a dying one evicted with only one member pausing, and not in three runs without that load. Neither was traced.
`launch.OnCall.AWarningNamesTheHostAtTheFarEndOfALink` timed out in 14 of 200 runs on that host, and in none of 150 otherwise. On one starved core its link is cut in about half of the runs, at `e07fd12` too.
It failed in that way once more, at a load of over 200.

The MPI tests' `random_calls`, with seeds 2 and 3, timed out for a tester under Open MPI alone, without the drop-in. That was not looked into.

## A benchmark's digests that differed between machines

In 2 of 119 runs of `bench` on several machines with faults, one machine's result gave another `digest` than the rest for one gather or scatter, shortly before a node was evicted.
No rank's own check found a wrong byte. By reading, that digest sums the parts of the ranks whose reports have come when the timestep is settled, and the report of a rank that misses the closing barrier
may reach some launchers in time and not others. That has since been brought about, and [is fixed](benchmark-gives-a-partial-digest.md).

## Leads that nobody has followed

Independent testers saw or read these, and had no time to make them repeat.

- A finished job waited, it seems for `start-timeout`, if a machine came back too late, if one rank of a restarted node died before joining, or if a rank skipped a second `join()`.
  All three have since been [brought about](finished-job-waits-for-a-join.md). They are fixed where whole nodes wait, and a known issue where a node lacks a rank.
- A restart that comes too late replaced the first failure's exit code in 1 of 60 jobs, and in 4 of 8 with one task of `mpirun` a rank.
- `gridcast story` says "outside any collective" of ranks that wait to leave. After `abandon()`, the log says that a map leaves the node out.
- One rank with no checkpoints, as with a disk that is not mounted, sends the ocean back to step 0, which overwrites the others'. That [is meant](ocean-overwrites-checkpoints.md): it says so, and computes the same bits again.
- By reading: `gridcast check` gives up on a phase through which it was paused.
  Whether a job has finished in part, which decides its exit code, may differ between launchers.

Three more have been followed:

- Fortran's packed copies escape the check that a call does not use an open request's output. That is [a known issue](fortran-copy-of-an-open-output.md) now.
- Python refused `b""` for a buffer that only the root uses. That [is fixed](python-refuses-empty-bytes.md).
- Making and freeing many communicators under MPICH was still going on after 70 s on crowded cores. The host alone is as slow there. It spins while it waits, so each of its exchanges costs a time slice
  once ranks share a core. The tester's program was not kept. These are the ms that another took to duplicate or split the world, sum one integer on that, and free it, over 100 rounds:

  | ranks | cores | MPICH 4.0 alone | the drop-in | the drop-in, taking every sum over emulated links |
  | --- | --- | --- | --- | --- |
  | 2 | 3 | 0.01 | 0.03 | 0.6 |
  | 4 | 3 | 16 | 16 | 15 |
  | 2 | 1 | 16 | 16 | 12 |
  | 4 | 1 | 67 | 65 | 58 |

  Without the sum, all three took 12 to 14 ms in the middle rows, and 48 to 52 in the last. So about a thousand rounds fill 70 s. Nothing grows: over 40,000 rounds in the first row's setting, the last quarter took as long as the first
  (0.007, 0.008 and 0.75 ms).

## Leads that were the host's or the compiler's

An independent tester left four. Each was run with and without the library.

- **A 2 MiB broadcast from a read-only buffer crashes MPICH 4.0** on 8 ranks, in the same way with and without the drop-in, which passes that call on. UCX fails to copy into a buffer, with `Bad address`.
  It succeeds if MPICH is held to its binomial tree, or if the drop-in takes it (`threshold` at 0). So it seems that MPICH's default for long broadcasts writes to the root's buffer.
- **300 such broadcasts, each on a new communicator, ran past 40 s** under MPICH, on 8 ranks with fewer cores. The host alone is as slow, since it spins. On four shared cores, 60 of them on 8 ranks took
  9.2 s without the drop-in and 9.0 s with it, so 300 would take about 45 s. On 4 ranks, all 300 took 2.4 s either way.
- **gfortran 12 loses the strings in `g = grid(names=["abcde", ...])`**, where `names` is a deferred-length array. With no library, `len(g%names)` is then 0 or junk, and `print` shows nothing or dies.
  The compiler allocates one byte and copies none, but leaves a descriptor that says five for each element. A gather believes that, and reads past the byte. Assign to `g%names` instead, which works.
- **gfortran 12 gets `g = grid(w=r%z)` wrong too.** With no library, `g%w` holds the first bytes of `r`, and not its `z` parts. It also gets the descriptor of `r`, with that type's element size.
  A broadcast believed that, and moved 224 bytes of an array of 64, which was the crash. The check for [parts that are described as whole elements](fortran-pointer-to-a-part.md) came after the tester's build, and
  refuses it. Of 13 kinds of call, 4 are now refused, and 9 move what `g%w` holds. `g%w = r%z` gives the right values.

## A counted kill struck the ocean too early

`OceanFiles.a_kill_between_the_last_checkpoint_and_the_last_picture_loses_no_result` could not stage its case in one of six runs, under the sanitizers at a load of about 55, at `e4c0be3e`.
Its kill at the 60th `prepared` came before the last save had committed, so the job went on from step 25, and ended with the right bits. The log has no other map or warning.
It then failed in 30 of 160 runs under load. A run now has one more commit than on `05d548f0`, so the 60th was the last save's own, which a death may or may not fail.
The 61st is now the gather, as the 60th was: the last at which no result has been printed. Aimed there, the test passed 120 of 120. Which call gained the commit is not known.

In another such run, at a load near 100, nine Python ranks of `careless.no_ending_spoils_a_success_in_python` took over their 12 s to start.

## Two failures on a host at a load of about 100

- **`tools/replay-campaign` ran past its 600 s with seed 10**, on `53782fb5` and again after the changes to moves. It has no disks, and a fault every 0.7 s without end. In the second log its ranks printed `state_lost` 552 times,
  and its program then begins afresh. No result was wrong. I take it that saves were too slow there to come between faults, but it was not run on an idle host.
- **`careless.no_ending_spoils_a_success_in_python` failed once with NumPy 2**: in one job of 16, two ranks gave up after their 12 s, and the other four had not joined. Other Python tests of that run took four times as long as usual.
