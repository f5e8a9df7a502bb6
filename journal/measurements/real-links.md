# The main job on real machines, one node on each

## The problem

With emulation off, 64 virtual machines that were each held to 100 Mbit/s took 1.26 of the bound at scale 10,
where the kernel's grid took 1.02. The aim was 1.15, at the rate that plain TCP gets there, on 64 and on 256.

## The result

[The machines](../../results/real-links/README.md) were taken as dealt. With all of them sending at once, plain TCP
got a median of 12.0 MB/s, so the bound is 4.88 s on 64 and 4.92 s on 256, and not 4.7. Every byte was right.

| seconds a timestep | 64 machines | 256 machines |
| --- | --- | --- |
| Healthy, the median of 16 | 5.09 | 5.36 |
| over the bound at TCP's rate; at the nominal one | **1.04**; 1.09 | **1.09**; 1.14 |
| `20ad715` on the same machines | 5.65 | not run |
| 0.5% of packets lost | 5.5 to 6.0 | 6.1 to 6.7 |
| One link cut: that timestep; later ones | 5.8; 5.8 to 6.2 | 7.1; 6.1 to 6.5 |
| One machine destroyed: that timestep; later ones | 10.6; 5.2 to 5.5 | 9.4; 5.9 to 6.3 |

On 256 machines, loss and a cut miss the 6 s window. And the margin there is thin: with the broadcast's old
windows, three runs of the same broadcast within five minutes had medians of 5.5, 5.9 and 5.5 s. The second is 1.20.

`--wiring`, `status` and `story` worked unchanged. The benchmark gives the cause of a new map as "unknown" when
it did not strike the fault itself, though it names the silent link and the lost machine.

## The bottleneck

With emulation off, a node gave all its windows to the kernel at once. A machine's limiter is one queue, about
70 ms deep. Credits waited in it behind data, the scatter's order was lost, and the root overflowed it. The
kernel's grid hid that, since its queues drop nothing and push back on the sockets. Four timesteps each, on 64:

| change | timesteps, s | broadcast / bound |
| --- | --- | --- |
| none | 5.45 to 5.61 | 1.29 |
| windows 4 times as wide | 5.3 to 6.2 | 1.24 |
| the same with BBR | 5.4 to 5.9 | 1.33 |
| packets twice as large | 5.5 to 8.2 | 1.29 |
| a socket buffer of 200 kB | 5.4 to 9.3 | 1.26 |
| retransmit after 20 ms | 5.3 to 5.5 | 1.18 |
| the measured `latency` | 5.2 to 5.4 | 1.15 |
| the port paced at 1.1 times its rate | 5.3 to 5.4 | 1.20 |
| the port paced at its rate | 5.06 to 5.3 | 1.10 |

The 8.2 and the 9.3 were healthy links that were found slow, because their trains shared a busy port. A
`bandwidth` 30% too high convicted nine. Since the speed test counts the port's other traffic, no run of a node on each
machine has made a map without a fault, but for one under loss with the quick retransmission, which I did not keep.

## Pacing without a limit

Pacing by the clock would make `bandwidth` a speed limit, and its default is a guess. So the port also takes a
packet whenever the sockets have had nearly everything acknowledged (`fabric/pacer.hpp`). I thought that was
enough, but TCP acknowledges only every second packet, and one packet is more than the 4 ms that the port may hold:

| packets allowed for that | `bandwidth` right, s | `bandwidth` a quarter of the truth, s |
| --- | --- | --- |
| 0 | 5.02 | 16.4 |
| 2 | 5.04 | 8.6 |
| 4 | 5.07 | 6.2 |
| 6, which I kept | 5.07 | 5.5 |

A `bandwidth` 30% too high gives 5.16. On loopback, 2x2 at the default setting still runs 13 times as fast as the
setting, where `20ad715` ran 14 to 17 times, on a busy machine.

## Two smaller things

**The broadcast's windows.** Its ports are full, so a stall is never made up, and among 256 machines some one always
stalls. With `port`, its windows are now 32 packets and not 8, so that stalls overlap. On 256 it took 1.19 to 1.37
of its bound before, and 1.15 to 1.17 after. Under loss on 64 it went from 1.28 to 1.21. Three times as much again gave nothing.

**The launchers.** Each passed every report to all its peers, and all machines' standings twice a second, over the
job's own links. By calculation that is 2 to 3% of a port with 256 machines. Reports now go down a tree
(`launch/host/gossip_log.hpp`). I changed that before the first run on 256, so its gain was never measured.
