# Stalls between machines

## The problem

At full size each machine holds a row of 32 nodes, so 32 TCP connections join it to the next. Together
they carry 125 MB/s. On [virtual machines](../../results/machines/README.md) they stalled for 0.2 to 2 s,
with hundreds of retransmission timeouts, and [timesteps missed their window](../measurements/full-size.md). One
connection that carried the same bytes did not stall, but some pairs could not reach the rate with it.

## What the network does

A throwaway program sent 125 MB/s round a ring of 8 machines in packets of 100 kB, for 16 s, and timed
each packet. Its 32 senders either took turns evenly, or all sent at the same moment, as a sum's columns do.

| | lost | worst delay, by pair |
| --- | --- | --- |
| UDP, evenly | 0.03 to 2%, in a few bursts; 35% on one pair | 40 to 215 ms |
| UDP, all at once (3.2 MB) | 15 to 38%, in every burst | 26 to 204 ms |
| 32 TCP streams, evenly | | 10 to 27 ms on six pairs; 353 and 651 ms |
| 32 TCP streams, all at once | | 25 to 372 ms; one pair fell 6 s behind |
| One TCP stream | | 11 to 142 ms; two pairs fell 0.5 and 8 s behind |

So the path is a queue of a little over 2 MB that drops what does not fit. It also stops by itself
for 20 to 200 ms now and then. A burst overflows it, and so does even traffic during such a stop. Each
connection has one packet of two segments in flight, and nothing behind it to show a loss. It then waits
for a timer of 200 ms or more, which turns a short stop into a long stall.

## The options

| design | for | against |
| --- | --- | --- |
| One connection for each pair of machines | No timeouts. | Two pairs of eight could not carry the rate in it. Some process must own it, and its death or pause would hit 32 links. A relay process had cost more than it saved. Not built. |
| Datagrams, resent by Gridcast | A loss is mended in milliseconds. | A quarter of every burst is lost, so it needs a shared window anyway, and with one there is next to nothing to resend. Not built. |
| A shorter timer, or a fixed rate for each link | One socket option. | Both [were tried](../measurements/full-size.md): the first had the worst tail of all, and the second slows the scatter. |
| **A window that the connections share** | No loss, no copy, no further process. Each link keeps its own socket, keys and failures. | Acknowledgements must be polled for. |

The window is a table in shared memory (`src/transport/shared_window.hpp`). In the throwaway program
([raw](../../results/between-machines/plain-tcp-with-a-window.txt)) it removed every timeout at each size tried.
But 0.6 MB could not carry the rate on two pairs, and 1 MB was slow to catch up after a stop.

The main job at 8x32, two runs of 10 timesteps each, taken in turn ([raw](../../results/between-machines/8x32.txt)):

| | segments sent again | timeouts | median, s | worst, s |
| --- | --- | --- | --- | --- |
| `20ad715` | 12,510 | 42 | 5.02 | 5.60 |
| No window | 9,113 | 26 | 5.00 | 5.27 |
| 1.5 MB | 1,450 | 0 | 5.01 | 5.25 |
| 2.2 MB | 1,440 | 0 | 4.96 | 5.21 |

The default is 2 MB. On these eight the times differ by little more than their noise. What is left is the
path's own stops, which only [the plans](late-nodes.md) can absorb.

## On 32 machines

The first set of 32 failed `gridcast check`: hosts took up to 35% of six machines' CPU. Rehearsals there
([raw](../../results/between-machines/rehearsals/first-32)):

| | timesteps | median, s | worst, s | missed windows |
| --- | --- | --- | --- | --- |
| `20ad715` | 6 | 5.87 | 6.07 | 1 |
| No window | 6 | 5.85 | 6.03 | 1 |
| 3 MB | 6 | 5.54 | 5.72 | 0 |
| 2 MB, first run | 12 | 5.98 | 6.73 | **6** |
| 2 MB, second run | 6 | 5.39 | 5.59 | 0 |

The two runs with 2 MB are the worst and the best, so these say nothing about the window. In the first, a host took
44% of one machine's CPU. They did show that a sum in four long rounds needed 250 MB/s on one path, which [the plans](late-nodes.md)
then halved. On a second set, one machine took in 64 MB/s, and every variant took 7 to 10 s, with the
window or without. I spent ten minutes on variants there before I ran `gridcast check`, which named it at once.

The third set passed `check --load-time 3s` as dealt, with the thresholds of [check.md](check.md), so no machine was
turned down. Its paths carried 150 to 430 MB/s. These ran in this order, the new code being `03e4fe1`
([raw](../../results/between-machines)). Every byte was right, with no conflict, and no new map until the last row.

| | timesteps | median / bound | p99 | worst | missed windows | TCP timeouts | CPU s a timestep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `20ad715` | 6 | 1.317 | | 1.398 | 6 | 247 | 378 |
| now | 6 | 1.080 | | 1.128 | 0 | 0 | 349 |
| `20ad715` | 30 | 1.362 | | 2.131 | 30 | 1,038 | 382 |
| now | 100 | 1.084 | **1.223** | 1.232 | 0 | 125 | 358 |
| `20ad715` | 30 | 1.318 | | 1.434 | 27 | 1,152 | 394 |
| now | 50 | 1.117 | | 1.289 | **1** | 133 | 360 |
| `20ad715` | 30 | 1.312 | | 1.473 | 26 | 1,069 | 389 |
| now | 50 | 1.091 | | 1.290 | **1** | 61 | 357 |
| now, after one machine is destroyed | 20 | 1.142 (5.41 s) | | 1.212 | 0 | | 340 |

The last row leaves out the four timesteps up to the loss, one of which took 6.11 s and missed its window.

The median's excess over the bound is 0.23 to 0.37 of the old one's. The worst timestep's is 0.26 of the old
worst over all runs, but **0.67 and 0.61 of it in the second and third pairs**, where half was asked for.

**The p99 of 1.15 is missed**: 25 of the 200 timesteps were over it, and two took 6.1 s. In the long run, the
worst came together in 80 s during which hosts took about 20% of several machines' CPU, and paths slowed and
stalled. Of the two missed windows, one was a path that stalled for 0.5 s in the gather, and the other came while hosts took
up to a third of three machines' CPU. An emulated port makes up two packets and no more, so in simulation even 5% stolen in
bursts costs about 1.11 whatever the plan. `check` had seen at most 7% stolen: its verdict lasts minutes.

## What it must not do

- **Let one link hold up the others.** A cut link's bytes are never acknowledged, and a killed node's entry
  is never cleared. A lease on entries would run out for everybody whenever the host stops the whole
  machine, and all would then send at once. So an entry is passed over only on evidence: bytes that were
  sent 20 ms after it last moved have been acknowledged. A waiting link may always send 1 kB to get that evidence.
- **Slow a fast network.** Polling limits a window of 2 MB to about 2 GB/s. A link whose round trip is under
  200 us has no queue ahead of it, and is not held. A link that is alone on its path is never held.

## Wrong guesses, and limits

- I expected to need datagrams. The first measurement showed that the loss was ours.
- I thought that fewer cores would meet less stolen time, since a row waits for its slowest. On 4 cores of
  the 8, pinned or not, the median timestep was 5.03 s, against 4.96 on all.
- The window does not find the queue's size. Behind a switch with a queue of 128 kB (`benchmarks/between-machines
  --grid 4x32 --mbit 250`, on a busy host) the default was no help: 5.3 to 5.7 s, and 5.0 to 5.8 without.
  `--path-window 120kB` gave 5.0 to 5.2. Halving it on a timeout would find that, but would also shrink it after
  each long stop of the virtual machines' path, just when it must catch up.
- I timed damage only on one host, and a lost machine here. At `7ce3f8c`, one dead node missed the window in a simulation
  of these machines ([raw](../../results/between-machines/one-dead-simulated.txt)), since the way round it crosses the next machine.
- Only the nodes of one launcher share a table. Ranks that are started by hand or by MPI have none.
