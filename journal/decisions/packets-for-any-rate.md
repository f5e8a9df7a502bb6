# Packets for a rate that nobody gave

## The problem

`bandwidth` was 1 Gbit/s unless given, so a sum of 64 kB on 2x2 went in packets of 4 kB. A packet over loopback TCP costs about
12 us, in which a fast link carries 50 kB. But on a slow link, large packets make every pipeline slow to fill. And a packet's size
decides which node owns an element, and so a sum's order, which nothing measured may decide.

## The options

| option | |
| --- | --- |
| A default of 25 Gbit/s | Also changes the algorithm, to ones that send more bytes, and the rate by which links are judged. It did not help here: 615 us for that sum against 505. |
| Agree on a measured rate, as part of the map | May decide nothing for sums, which matter most. |
| Gather short packets into one system call | Kept: up to 60 kB, for payloads under 24 kB. A ring has only three packets in flight, so it is not enough. |
| A larger toll for each packet, in the cost model | The sum fell from 404 us to 182. But the model then avoids depth, and a broadcast of 1 MB on 3x3 rose from 976 to 1,424. |
| **Choose as before, write the plan in large packets, and let each node halve them** | Kept. |

A program is a network of byte streams, so its nodes need not agree on how they cut them. A half of a fragment needs no more
bytes or room than the whole, and never straddles two. So a node may halve without a word, and no bit changes. It halves until a
packet holds its link for as long as the planner meant, by TCP's own delivery rate, which was already sampled every 20 ms.
At 1 Gbit/s or less, packets are about what they were. A `bandwidth` that is given turns all this off.

With `GUESSED_RATE=1`, a simulated campaign gives every node a new random rate for every call. 450 schedules had no complaint.

## What it gains by itself

Microseconds for a sum over loopback TCP on a busy 32-core EPYC, before and after, with the short path in both:

| | 64 kB | 256 kB | 1 MB |
| --- | --- | --- | --- |
| 1x2 | 142; 76 | 254; 210 | 752; 630 |
| 2x2 | 404; 227 | 748; 269 | 1,183; 768 |
| 3x3 | 675; 504 | 1,073; 620 | 1,566; 1,087 |

`placement` mattered only through the toll, which was lowest where nodes share a machine. It need not be given either.

## A wrong guess: that halving the packets is all that a slow link needs

The windows stay large. On a 4x4 kernel grid at 100 Mbit/s, the first timestep took 8.8 to 9.8 s against 5.9 to 6.5 with the old default, since the port
sent whole windows at the guessed rate until it had been seen to be full. Believing TCP's rate only up to 12 times what a link has carried
for 20 ms guards against bursts, but did not cure that. Holding each link to 5 ms of data at the measured rate did: 6.6 s, and then 4.66 s as before.
