# What a packet costs the CPU

## The problem

A timestep of the main job at scale 10 is 1.4 million data packets, 52 GB of hops and 1.5 million
wake-ups. It cost 46 CPU seconds on a Zen 5 virtual machine and 87 to 125 on Zen 3 ones. The aim was
two thirds of that, with timesteps no slower.

These machines have no hardware counters. So options were switched between the timesteps of one run,
or between its rows, which have a core each. The second way repeats within about 2% even while others
use the machine, but cannot see what an option does to the shared cache.
[results/cpu](../../results/cpu) has every figure.

The first experiment moved no bytes at all. That took Zen 5 from 46 to 28, and Zen 3 from 125 to 53,
although copies, checksums and sums are only a quarter of the profile. Payloads push the nodes' own
state out of the cache, and in the profile single loads took 130 to 250 ns. So there were three things
to cut: traffic to memory, misses that wait for each other, and wake-ups.

## What was kept

Each line adds to those above it. Zen 3 figures within a line are from one run, but hosts differ.

| change | Zen 3 | Zen 5 |
| --- | --- | --- |
| Non-temporal stores to the output (`base/streaming_copy.hpp`) | 125 to 116 | 46.5 to 43.6 |
| The same into links | 116 to 101 | 43.6 to 40.1 |
| A sum writes over the packet that brought its operand | the sum: 66 to 59 | |
| A forwarded packet keeps its checksum | not measured alone | |
| A list of cache lines, prefetched on waking (`base/working_set.hpp`) | 86.8 to 83.4 | 42.6 to 37.6 |
| A payload is checked when it is used | 83.4 to 79.4 | 37.6 to 37.3 |
| An arrival waits for the wake-up that the sending port needs anyway | the sum: 36 to 31.7 | |
| Heartbeats and ticks wait up to 10 ms for one | 71.3 to 68.6 | |
| No `malloc`, libm or cancellation point on a packet's way | about 5% of the profile | |

- **The late check weakens nothing.** A packet crosses a wake-up or two before it is due, so checking
  it then fetched it twice. Now the header is checked at once, and the payload when the receiving port
  lets it in, before anything reads it. A bad one goes on as its header, like a lost one, and closes the
  connection. A carried checksum also covers the time that the bytes spend in a node.
- **Waiting costs no time**, because it is allowed only while the sending port has over 2.5 ms in hand,
  and for one packet at most. The sum's rings have that at scale 10, and wake a third less often. The
  broadcast's ports hold no queue, and at full size two packets last under 2.5 ms. The simulator does
  not wait, so its figures stay those of the schedule.

## What was not

| option | measured | why not |
| --- | --- | --- |
| Broadcast packets of 40 kB, not 32 | 64.7 to 59.2, and 1.061 to 1.068 of the bound | A real trade, and the time matters more. |
| Sum packets of 67 kB, not 46 | 47 to 40 in the sum, which took 2.28 s, not 2.12 | The columns no longer hide behind the rows. |
| Timers rounded to 1 ms | 80.6 to 72.2, at 1.084; after the merging, 68.6 to 68.4 | No gain is left. |
| `epoll_pwait2` for `timerfd` | 58.6 to 58.9 | No gain. |
| A futex, for which a bare `clock_nanosleep` is the limit | 58.6 to 56.3 | Sockets would need a second thread to wake it. |
| Link-time optimization | Zen 5: 44.0 to 44.4 | No gain. |
| Hot functions side by side, by a linker script | 59.2 to 58.2 | A list of mangled names, for 2%. |
| Static libstdc++, and text in huge pages | 59.2 to 56.6 | It depends on how the file came into the page cache. |
| The heap in huge pages | 59.2 to 59.0 | No gain. |
| Leaving a packet unread until it is due | 101 to 105 | The receiving port runs behind the link, so it woke 15% more. |
| Prefetching the payload, or the next one during the copies | 79.4 to 81.2; 63.3 to 64.9 | No gain. |

Wrong guesses:

- That the TLB was the cost, since every switch of process empties it. Huge pages for everything gain 4%.
- That non-temporal stores had been ruled out ([transport.md](transport.md)). They had been tried on the
  output alone, while the links went on flushing the cache.
- That the first build with the working set prefetched anything. GCC had dropped the loop.

## Where it stands

Alternately with `20ad715`, three runs of four timesteps each, with all other changes of the same days:

| CPU seconds a timestep: median (range) | `20ad715` | now | ratio |
| --- | --- | --- | --- |
| Zen 3, otherwise idle | 99.0 (85.6 to 105.9) | 64.7 (62.5 to 66.7) | 0.65 |
| The same, with `--randomize-addresses` | 105.3 (90.5 to 106.2) | 71.0 (63.8 to 84.6) | 0.67 |
| Zen 5, busy with other work | 45.0 (40.5 to 46.7) | 35.5 (35.4 to 37.3) | 0.79 |

On Zen 3 the median timestep went from 1.076 of the bound to 1.061, and the slowest from 1.143 to 1.078.

**Two thirds is met narrowly there, and missed on Zen 5.** The three pairs on Zen 3 gave 0.73,
0.63 and 0.65: the gain is largest when the host's memory is busiest. Idle, Zen 5 gave 0.98, 0.86 and 0.64
in three pairs of three timesteps, while its host's other tenants came and went, and later 0.75, 0.92 and 0.82 ([raw](../../results/main-job/alternately.txt)).

At full size, one row of 32 nodes on 8 cores went from 9.8 to 5.3, in one run each. But 8 rows on 8
virtual machines, whose columns cross TCP, went only from 65.1 to 59.6, and 32 rows from 389 to 358. That was not profiled.

What is left on Zen 3 is about 30% bytes, 30% kernel, 9% the prefetch itself, and the rest thinly spread.
The broadcast still wakes once a packet. A shallower one could afford larger packets.

## A later loss of 9%, against `82ee616`

Both builds ran at once on the same eight cores, on 8x16 at scale 10, under a sampling profiler. So both met the same noise. Wake-ups and page faults were equal within 1%, and on 32x32
so were starting and planning. The newer took 2% more there, all in single cold loads: the port's table of virtual functions, `exp()` in the watch for stragglers, and larger objects.
The working set had also grown to 93 of its 96 entries, beyond which the executor's were dropped.

Now the list is longer, and has the tables of virtual functions and two cold globals. An empty queue of commands takes no lock, a write to the output seldom scans the kept packets, and `exp()` is gone.
None was measured alone: each was 0.2 to 0.6% of the profile. On an idle Zen 3, three timesteps then took 366, 384 and 363 CPU seconds, and `82ee616` 372 and 373.
Its third run, the machine's first, took 757, most of it in the kernel.

A second sitting, at `5d2e436b`, was disturbed. Its two runs took 411 and 408 CPU seconds at 1.53 and 1.28 of the bound, and `82ee616` 396 and 763 at 1.07 and 1.08. But around those two runs the virtual cores
waited 382 and 306 s for the host's, and around the others 40 and 19.
So both ran side by side on 8x16 once more. That version took 62.5 CPU seconds at 1.043 of the bound, and `82ee616` 64.1 at 1.048.
