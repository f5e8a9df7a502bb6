# Short calls on real links

## The problem

On an idle machine, MITgcm's traffic in batches took 2.1 times Open MPI's time on 2x2, and 3.2 times with 6 ranks a node. A sum of 8 B with its own commit took
4.1 to 4.7 times, one of 64 kB 2.8 to 6.1, and one of 8 kB within a node 3.0 to 4.3.

Two machines appear below. The *idle* one has 32 EPYC cores. The *busy* one has faster cores, of which eight were kept for timing, and equal runs differ there by a third.

## The roofline

A preloaded library timed each `sendmsg` and `recv`, and the gaps between them. On the busy machine:

| microseconds | Gridcast, at first | Open MPI |
| --- | --- | --- |
| A write | 5 to 7 | 5 to 7 |
| A read | 0.8 to 1.3 | 1.3 |
| From a read to the call's next write | 1.3 to 3 | 1.5 |
| From a call's last read to the next call's first write | 5.5 to 10 | 1.5 |

Over loopback the writer does the reader's TCP too. So nothing is hidden behind a journey: a call takes its writes in a row, and all the CPU between them.
A sum on 2x2 needs two writes, and with a commit four.
