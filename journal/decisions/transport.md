# Carrying packets between 1,024 processes on 32 cores

## The problem

The main job at scale 10 moves 52 GB of hops in about 1.6 million data packets a timestep. The first
prototype spent about 100 CPU seconds on that, out of the 150 that 32 cores have in 4.73 s. A busy
core wakes its nodes late, and a pipeline 63 hops deep adds up their lateness. The aim is 60.

Two kinds of 32-core virtual machine were used, and they differ by a factor of 1.5. *Xeon* has a
260 MB last-level cache, and was shared with other work. *EPYC* has 32 MB, and was otherwise idle.
Options were switched between the timesteps of one run, so that they met the same noise.

## The shape

- **Two threads.** Calls, names, handshakes and strangers live on an Asio thread, written as
  coroutines. It hands proven sockets to the progress thread, which only ever sees packets.
- **The hot wait is our own `epoll`.** With 1,024 processes each waking every 1.3 ms on Xeon, a wake-up
  cost 16.0 and 20.2 us with an Asio timer, 13.5 and 17.3 with `timerfd` and `epoll_wait`, 13.9 and
  17.1 with `epoll_pwait2`, and 12.9 and 14.9 with a bare `clock_nanosleep`. Asio costs a sixth more.
  `timerfd` won because another process can set it.
- **Shared memory has no doorbell for data.** A packet crosses before it is due. The receiver
  publishes when it will next wake, and the sender sets the receiver's timer only if that is too late.
  Every byte is still copied into the link on every hop, and checksummed at both ends.
- **A corrupt packet closes the connection.** Skipping the one packet would need a way to find the
  next frame, and recovery already handles a link that bounces.

## What moved the CPU

CPU seconds a timestep, all processes together.

| change | Xeon | EPYC | kept |
| --- | --- | --- | --- |
| First run | 85 to 93 | | |
| `std::copy` for `std::ranges::copy`, and XXH3 with AVX-512 | 70.5 (starved), 79 to 82 | 120 to 126 | yes |
| Timers rounded up, by a quarter of the wait at most | 62.6 | 109 to 111 | yes |
| The same, on another EPYC host that was itself busy | | 97 to 98 | |
| A row of nodes pinned to each core | 48.5 to 53.3 | 85 | on an idle machine |
| A row on a group of 4 or 8 cores | | 94, 96 | no |
| Pinned, without address space randomization | (as above) | 72 | for `bench` |
| A packet left unread until it is due | 48.5 and 53.3, against 50.4 | 120, against 122 | no |
| Non-temporal stores into the caller's buffer | 50.7 | 109 to 116, against 111 | no |
| No checksum on payloads | 44.9 | 106, against 111 | no |
| Huge pages for `malloc` | | 109 to 111, against 109 | no |
| `SCHED_BATCH` | 47.4 | 96, against 98 | no |
| Packets 1.22 times as long | | 101.5, but 0.07 s slower | no |
| TCP between all nodes, before and after rounding | | 171 to 175, 163 | selectable |

The Xeon figures from the third row on were all taken without address space randomization.

- **GCC 12's `std::ranges::copy` from `const` bytes is a loop over bytes.** It was 48% of the first
  profile, under the name of the function that it was inlined into.
- **A wake-up costs twice as much when it has its own interrupt.** In the bare loop above, rounding
  timers to 200 us took it from 13.5 and 17.3 us to 6.0 and 7.1; rounding to 50 us did next to
  nothing. Rounding only ever makes a packet late, so it cannot flatter the emulator.
- **Pinning is a real trade.** With other programs on the machine, pinned timesteps took 5.9 to 11.1 s
  against 5.2, because one busy core holds up a whole row. So `pin = auto` looks first.
- **Wrong guess: that bytes are the cost.** Copies, checksums and sums are a quarter to a third of
  the profile. The rest is spread thinly over functions of a few instructions: 32 processes share a
  core, so each wakes to cold caches and a cold TLB. That is why the four attempts on bytes gained
  little, and why the two on locality gained more.

## Short sums

A sum first took 4.4 wake-ups a node, and 10.5 ms on EPYC whatever the transport. 37% of its profile
was the kernel reprogramming timers for waits of 20 us. Now a wait under 25 us rings an `eventfd` and
is spent awake, and a thread that waits for a collective drives the node itself, which saves the
two wake-ups between it and the progress thread.

Afterwards `short-sums.toml` took 5.7 ms a sum on Xeon, with other programs on 40% of the cores. On
EPYC it took 9.3 ms pinned, 9.5 unpinned and 11.4 over TCP, and 11.0 on another host.
Open MPI as shipped took 17.1 ms on EPYC ([peers.md](../measurements/peers.md)).

## Where it stands

`gridcast bench workloads/stratus-forge.toml --scale 10`, with the packet sizes chosen later:

| machine | CPU seconds a timestep | timesteps over the bound |
| --- | --- | --- |
| Xeon, unpinned, half taken by other programs | 54 | 1.100 1.080 1.233 1.180 |
| EPYC, pinned | 93 | 1.133 1.082 1.075 1.093 1.082 |
| EPYC, unpinned, the same host | 124 | 1.112 1.099 1.167 1.109 1.091 |
| EPYC, TCP | 165 | 1.439 1.395 |

A plain program with the same steps took 71 and 75 on Xeon a few minutes after the 54. So 60 is met on
some Xeon runs and missed on EPYC. There is one wake-up a data packet, and longer packets cost
pipeline depth that the 1.10 does not have. What is left is to make a wake-up touch less memory:
see [cpu-per-packet.md](cpu-per-packet.md).

## When a neighbour is gone, and when it is back

Only a refused connection after a broken one says that a process is gone. The end that does not
normally call probes too, from 2 ms after the break.

TCP backs off exponentially through a partition. A link that has had no acknowledgement for longer
than the suspicion timeout is closed, and called afresh every second. Two network namespaces were cut
apart for 0.5, 1, 2, 2.5, 5, 8.3 and 20 s during an 8 MB sum. It finished 0.48, 0.27, 0.90, 0.44, 0.87,
0.55 and 1.16 s after the heal.

Times cross as they are only between processes of one machine. A boot id does not prove that, since
virtual machines restored from one snapshot may share it, so the interfaces' addresses must match too.
