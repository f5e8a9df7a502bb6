# A libfabric provider beneath the site's MPI

**The problem.** The drop-in took none of MITgcm's or ROMS's calls, since their halos are sends and receives. A cut link hung them.
[Messages](messages.md) gave the core what was missing. The provider hands a stock Open MPI's or MPICH's traffic to them. [The manual](../../docs/mpi.md) says what works.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who matches | Gridcast. An address is a rank, a tag a tag, and remote data the note. | A matcher in the provider would have to take every message in, so it would need credit and long messages of its own. |
| How completions are found | Each request has a label, and the rank lists those that end (`gridcast/message_queue.hpp`). | Testing every open request is quadratic, and each test polls the node. |
| Untagged messages, for MPICH's one-sided calls | A second communicator, whose arrivals end a wait. | A standing probe is an open call, so `exit()` would halt the node before a handler's `MPI_Finalize`. `status` would name it too. |
| When a rank may sleep | When the drop-in says that this thread is in a blocking call. | A host polls alike in `MPI_Wait` and `MPI_Test`. Telling them apart by the gaps between polls would stall a loop that computes a little between tests. |
| Short sends | `inject_size` is 0. A send that has waited for a millisecond is reported as complete, and goes on from a copy, up to 16 MiB. | An injected send can only be refused with `FI_EAGAIN`, which MPICH retries inside `MPI_Isend`: a right program would deadlock. With no such release, programs that all send first would. |
| `MPI_Mprobe` | The provider receives the message at once, into a buffer of its own. | A claimed state in the matcher would have changed the model, for a copy that only this call pays. |
| Open MPI 5's windows | A second endpoint with reads, writes and atomics, for its `btl ofi` (`remote_memory.hpp`). | I first gave that `btl` plain messages, on which Open MPI can build windows over TCP. It aborts: `btl ofi` does not say whom a message is from. |
| The end | A barrier, in which leftovers are dropped, before any rank leaves. | A receive from a rank that has left gives `mismatch`, although the program may yet cancel it. |

## Which calls the drop-in takes

All times here are from a machine with 30 to 145 runnable threads on 32 cores. [The manual](../../docs/performance.md#mpi-over-the-grid) has the figures beside plain Open MPI. **None has been taken on an idle machine.**

I expected Gridcast's own short sum to win, and it lost: its commit doubles the writes. These are microseconds on 2x2 with one rank a node, from one run.

| sum of | 64 B | 4 kB | 32 kB | 256 kB | 2 MB |
| --- | --- | --- | --- | --- | --- |
| The host's algorithm, over messages | 39 | 54 | 158 | 732 | 24,500 |
| Taken | 143 | 160 | 250 | 474 | 11,700 |

Broadcasts, reduces and allgathers broke even between 32 and 256 kB too, so one threshold serves all. All-to-alls were given the same one **without a measurement**, and so was its growth with the grid.
With several ranks a node, summing node by node took 0.53 to 0.77 of the host's own algorithm (1x2, with two and four ranks a node, six runs). That compares a wait that sleeps with one that yields, too.

## Waiting

| change | effect |
| --- | --- |
| A wait that only a message can end sleeps for 2 ms at a time, and not from 100 us up | MITgcm's CPU time fell from 8.2 to 10.0 s to 6.2 to 7.7, in five runs of each in turn. Its wall time was 5.1 to 9.1 s and 5.3 to 7.2. |
| A taken call polls the host every 4 ms at most while that is idle, and not every 50 us | The main job's later timesteps on 8x8 took 8.5 and 6.0 s, from 10.3 to 10.9. The load differed between those runs. |

## Why MITgcm is not as fast as under Open MPI

This is its baroclinic gyre on 2x2 with one rank a node, over loopback TCP. The times are its own, of 400 steps without the start, in three turns. It had eight cores to itself, on a machine whose others were busy.

| | seconds | over Open MPI's median |
| --- | --- | --- |
| Open MPI | 4.23, 3.99, 3.75 | |
| `--mpi` | 5.86, 5.18, 5.66 | 1.42 |
| A rank holds its short sends until it next waits (the commit "Try holding a rank's short sends") | 4.92, 5.01, 4.32 | 1.23 |

In the profile the model has 17% of the samples, the kernel 47%, waiting 5%, and the library with the C library about 25%. No other function of ours has over 0.5%.
Each message is one `send()`, as in Open MPI. Ours is also authenticated, kept for resending and given credit, and signals are blocked while the rank drives its node. On those cores a ping-pong of 240 B took 9.4 us against 6.3.
So with as many writes as Open MPI, 1.0 would need all of that to be free. Only fewer writes can reach it.

**Holding sends is not kept.** It halves the halos' writes only since the eastern and western neighbours of a 2x2 grid are one rank. On a lab's grid they differ.
And a rank that computes after its `MPI_Isend` would hold the message until its node's next look, which is up to 2 ms away.

## With no route between ranks

The gyre ran 3,000 steps on four network namespaces, wired as a 2x2 mesh with no IP forwarding, and with a bridge for the launchers. One cable was taken down at step 600. The restart files had `mpirun`'s bits.
Each machine sent 0.5 MB over the bridge, and 1.0 to 1.7 GB over its cables. `jobs.CardsThatComeAndGo.an_mpi_program_needs_no_route_between_its_ranks` takes the launchers' network down too.

## What the hosts get wrong

mpi4py's tests and reading `mtl_ofi.h` found these. The scenes for the four that are not of 5.0 alone fail over libfabric's own TCP provider too. None is in a path that Open MPI uses over TCP or shared memory.

| host | flaw | mended by |
| --- | --- | --- |
| Open MPI before 4.1.6 | A persistent send of a type without gaps ignores where the type begins: **wrong bytes, with success**. It showed only because one test sent from `MPI_BOTTOM`, and so from address 0. | The drop-in replaces one entry of `mca_pml`. Wrapping `MPI_Send_init` would miss all-to-alls and one-sided calls, which use it inside. |
| Open MPI 4.1 and 5.0 | `MPI_Mrecv` never unpacks a type with gaps: **no data, with success**. | The drop-in unpacks. I first refused such an `MPI_Imrecv`, and mpi4py's `pkl5` turned out to make them. |
| Open MPI 5.0 | It asks for an atomic `MPI_MAX` of any integer as unsigned. | The launcher turns those atomics off, and the provider offers none. |
| Open MPI 4.1 | `MPI_Mrecv` does not answer `MPI_Ssend`, which hangs. | The provider answers. |
| Open MPI 4.1 | `MPI_Cancel` of a send reads a field that was never set, and crashes. | The drop-in lets the cancel fail. |

## My mistakes

- **Every message cost 100 us more under Open MPI 4.** It reads its queue until that is empty, and only then sees that its wait is over. The provider slept in that last read. A million sends took 117 s, and then 9.
  I first blamed the release of short sends, and limited that to 32 for each wait. That limit stays, since a released send costs its receiver a round trip, but I did not measure it alone.
- A waiting untagged message ended every wait before it had polled, even while there was no room for it. MPICH's long puts hung.
- A loop of probes always had an answer to read, so nothing else was ever completed in it. I found that by reading.
- The drop-in took Debian's MPICH, which it is linked with, for a profiling layer in front of conda-forge's.
