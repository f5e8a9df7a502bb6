# A check of digests, bundles and moves

An independent check of the changes to the main job's path between `53782fb5` and `5d4fcc98`, by a model that wrote none of them. It read each change, chose the faults and moments that might break it, and tried those.
The machine had 32 cores and a load of 75 to 170. No job had over 60 ranks, and every one ran on that one machine. The programs were throwaway ones, and are described here.

**It found no wrong, partial or split result, no replay of a rank that differed, no hang and no link conflict.** No test was changed. One fix, of Python's exit, is narrower than its name.

| change | verdict |
| --- | --- |
| A sum's digest is made as its input moves (`154e2628`) | Holds. |
| A replay's shorter tally, and its `details` step (`73d190c4`) | Holds. |
| Rank 0 plans a move (`cef40de5`) | Holds. |
| Pieces of 16 MiB (`3e973bc5`) | Holds. The memory that it saves was not measured. |
| The save timer (`f0901d8d`) | By reading, it changes only when a save comes, and all ranks still agree on that. Its gain was not measured. |
| Decoding into the output, the running checksum, and bundles (`33b7d00e`) | Hold. |
| Ports with no `bandwidth` (`96819cdf`, `08a7369d`) | By reading, they change only when a port is tested. Not tried on the kernel's links. |
| Open MPI that is reached round the drop-in (`5907180a`) | Holds on Open MPI 4.1. Neither version 5 nor a static one was tried. |
| A Python rank that is slow to end (`aeaa9d54`) | Holds for an exception that nothing catches. [Not for every `sys.exit()`](#python). |
| No messenger for a host that has the end (`df552669`) | Holds. |

## Digests

The simulator has no staging, so the checksum that a rank's moves make runs only on real processes. The program made replayable timesteps of long sums, and checked every element against a closed form.

Its sums had 14 forms: plain, in place, overlapping, exact, in a batch, a maximum, as a copied request, as one or two zero-copy requests, from an allocated buffer, into a shared result from either kind of input, and with only some
of a node's ranks using allocated buffers, either way round. The last leaves a node with no staging, so that it reads the input itself. Some jobs had a second thread.

| trial | jobs | outcome |
| --- | --- | --- |
| One element of one newcomer's input differs: the first, the last, either side of a block's edge, or any. Each form five times, with 2 or 3 ranks a node. | 70 | All went back, named the sum, and ended right. |
| A timer kills a rank 1 us to 0.1 s into a call. In over half, another rank or the newcomer dies too. The sums are mixed with other collectives, over memory or TCP, and some jobs have one core. | 150 | 147 were replayed, and one ended before its timer. One went back, for a death in the last `save()`. One gave `state_lost`: a rank and its keeper died within about 10 ms. |
| A link is cut in a sum, which goes on from where it stood. Its node dies in the next timestep, so the replay needs that sum's digest. | 8 | All were replayed. |

By reading, the rank's `kept_digests.at(0)` would end the process if a long sum succeeded with no attempt of its own. None can: a recorded call never meets, a batch's calls make their own digests, and a call in another communicator's batch is not recorded.

## The steps of a replay and a move

A simulated 3x3 job had three spares, plans of each node's own, coding and bundles. Its timesteps were a sum, a gather, a reduce and a scatter. Each node's every named point of every call, but `matched`, got three runs:
that node dies, the root's node dies or sleeps past its eviction, and a third node dies, sleeps or loses a link. Each rank's final state was compared with a calm run's.

| the fault strikes in or around | runs | replayed | went back | `state_lost` | wrong or hung |
| --- | --- | --- | --- | --- | --- |
| A node's retirement, with 2 ranks a node | 2,079 | 2,079 | 0 | 0 | 0 |
| Another death's replay, with 2 ranks a node | 1,935 | 1,146 | 372 | 417 | 0 |
| Another death's replay, its node's repair and the move home | 2,835 | 2,662 | 0 | 173 | 0 |

- Each `state_lost` was of the first victim's keeper or ward, struck before the lost copies were remade. None came in a move.
- 370 went back for a death in the last `save()`, which is not replayable. In the other two, the root died while a rank that had sent it blocks was still to catch up.
- The sweep also kills the root of a gather or a reduce while the others prepare. That matters since `743286d4` took out the third wave.

On real processes, states of 70 to 117 MB, equal or not, went in five to eight pieces. Four such jobs had deaths in and between saves, and each restored state was right at every sampled word.

`SHRINKING_DATA=1 tools/fault-campaign --family replays --first 1700000 --count 600` had no failure.

## Coding

A link's own checksum stops damage before the decoder sees it, so no real fault leaves half a packet in a program's buffer. A simulated program therefore flipped one bit behind the links, in a half to an eleventh of all coded packets and bundles.

Its calls were sums, broadcasts, all-to-alls and allgathers, in place or not, scatters, gathers, pairs of requests and batches. Half of the jobs had a cut, half a flapping link and half a death.
After a failure it checked that the input was whole, and that a plain sum's output was zero and stayed so.

| trial | outcome |
| --- | --- |
| 1,000 such jobs: 6,818 calls, 435 of them failed by a death, 824,000 bundles and 770,000 spoilt packets | No complaint in 974. In 26 the script killed a node before the job had formed, which is rightly a start-up error. |
| 22 of those jobs and 42 runs of the retirement, with the decoder, the bundles and the replay's steps under ASan and UBSan | No report. |
| 60 drawn workloads of `gridcast bench` on real processes, each on one core: three corrupting links, a flapping one, a cut, and in some a death, a batch, shared buffers or a replay | All were coded. None had a wrong result, a partial output or a conflict. |
| 20 more, with `--simulate` | None failed. |
| `SHRINKING_DATA=1 GUESSED_RATE=1 tools/fault-campaign --first 1800000 --count 100`, for the families `ports` and `links` | No failure. |

By reading, three things could have gone wrong, and do not. A staged delivery waits for its block to be made, which a lazy block never is by itself, but a call with a staging gets none.
A follower from an old map could be sent twice, but each resend clears it. And a packet could reach the output before its call may run, but nothing is decoded there until the first run.

## Open MPI

Seventeen small programs made a persistent send with an offset and a matched receive with gaps, or their like in Fortran and mpi4py.

- Twelve ran and were right: by `PMPI_` names, after `MPI_T_init_thread`, on a second thread, to the rank itself, and with `MPI_Send_init`, `MPI_Start`, `MPI_Mprobe` or `MPI_Wait` taken from the host's library.
- Five were refused: those that took `PMPI_Init`, `PMPI_Mrecv`, `MPI_Imrecv` or `MPI_Mrecv` from there.

## Python

| the rank ends by | and is then held up for 3 s by | the others see |
| --- | --- | --- |
| An exception | An exit handler, a thread or a destructor | A death |
| `sys.exit(3)` | A destructor | A death |
| `sys.exit(3)`, with the communicator local to a function | **An exit handler that was registered after `import gridcast`, or a thread that is no daemon** | **A leave, and so `Mismatch`** |

There the communicator goes before the library's own exit handler has run, so the wait is still one second. The known issue about Python already says what happens then, and what to do. No result is wrong, and the launcher still reports code 3.

## The launchers

`tools/launcher-campaign --first 5000000 --count 20000` had no failure.

## Could the new tests fail now and then?

None did, three or four at a time on the loaded machine, and by reading none depends on a time.

| tests | runs of each |
| --- | --- |
| `ALongSumOfSeveralRanksANode` | 12 |
| The bundle over a connection, and `CoreWaitWatch` | 20 |
| The Python rank that is slow to end | 8 |
| The two ways round the drop-in | 12 |
| The three stops under systemd | 3 |

The others run in the simulator or need no clock. The tests themselves were not run under the sanitizers here.

## Again, after the last fixes

One more change came to this path: a spare frees its old record before a mover's images come (`a1aac99e`). It holds. Only `entrust` delivers images, and only after a `begin_timestep()` has confirmed a save.

These ran on `b2da4b93`. The only later change to the code was to the rules of meetings, in which no recorded call takes part.

| trial | outcome |
| --- | --- |
| The sweeps of the retirement and of the move home | The same counts as above |
| 28 new jobs whose newcomer differs | All went back. |
| 50 new jobs with timed deaths | 46 were replayed, and 4 ended before their timers. |
| 300 new jobs with spoilt packets | No complaint in 298. Two again lost a node before they had formed. |
| 300 schedules of the family `replays`, from 1,900,000 | No failure |
