# Several cores for the links

## The problem

With emulation off, one thread made every system call, tag, copy and sum. A long sum over loopback TCP took 1.7 to 2 times as long
as in tuned Open MPI, which also uses one core. Half of the peer's time needs something that the peer leaves idle.

## The roofline

On a 32-core EPYC (Zen 5) virtual machine, with packets of 256 kB. Others were using it, so a lone ratio under 1.3 means little.

| CPU seconds a GB | |
| --- | --- |
| TCP over loopback, to send and to receive together | 0.34 |
| A tag: OpenSSL 3.0's AES-GMAC; its Poly1305; Intel's AES-GMAC | 0.15; 0.080; 0.043 |
| The same for a header of 80 bytes, in microseconds | 0.17; 0.37; 0.026 |
| A copy from memory; within the cache | 0.06; 0.012 |

| plain threads and sockets | GB/s each way |
| --- | --- |
| One stream, one way | 4.3 |
| **One socket, both ways, with a thread for each way at each end** | **1.5** |
| A socket for each way | 4.0 |
| Two streams one way; three | 6.9; 8.7 |
| Two streams each way | 5.7 |

## The options

- **A pool of threads that take over a link's socket** was designed first, with tasks to read, write, seal and check. The second
  row above ended it before it was written. The kernel holds the socket's lock while it copies, so a sender and a reader take turns, and
  do worse than one thread would. On 1x2 and 2x2 every link is busy both ways.
- **Further one-way streams, each with a thread at either end** (`transport/side_streams.hpp`). The threads
  share nothing but a queue, so there is no pool and no handing over of sockets. Short packets never leave the driving thread.
- **Sums on other threads, and sending from the caller's buffer.** Both need a wait for work that touches a caller's buffer, at every failure and every exit.
  They were left out at first, and [built later](work-on-link-threads.md). The figures below are from before that.
- **Streams from the start** would cost every idle link sockets and threads. A link asks for them once it has carried 8 MB in 25 ms.
- **Streams for calls of 1 MB** gained nothing, and took twice the CPU: 568 against 630 us on 1x2, and 1,270 against 768 on 2x2.

## The tag

Intel's multi-buffer library (`libipsec-mb`) has the only wide AES-GMAC in Debian 12. It exists for x86-64 alone, so elsewhere
OpenSSL makes the same tags, and a test compares the two. It adds 13 MB to the library, of which few pages are ever touched.
Encryption stays with ChaCha20-Poly1305: one AES-GCM key should not encrypt for days at these rates, where tags alone have no such limit.

## A wrong guess: that a busy machine at real-time priority stands for an idle one

The design was tuned so, for want of an idle one. There, a sum of 16 MB took 0.42 of tuned Open MPI's time on 1x2 and 0.52 on 2x2, and a
broadcast 0.60 and 0.62. An idle machine gave far less. Milliseconds for 64 MB there, with the CPU's in brackets:

| | sum, 1x2 | 2x2 | 3x3 | broadcast, 1x2 | 2x2 | 3x3 |
| --- | --- | --- | --- | --- | --- | --- |
| No streams | 68 (143) | 102 (421) | 137 (1,100) | 30 (60) | 56 (220) | 67 (580) |
| Streams whose threads sleep | 59 (275) | 54 (842) | 103 (1,918) | 35 (125) | 43 (347) | 61 (1,139) |
| Tuned Open MPI, in the same sitting | 48 (89) | 80 (317) | 109 (1,025) | 27 (55) | 49 (181) | 56 (506) |
| Threads that are placed, and spin (kept) | 48 (440) | 51 (1,292) | 120 (2,412) | 19 (151) | 29 (434) | 62 (1,252) |
| Tuned Open MPI, in that sitting | 42 (85) | 80 (309) | 132 (1,124) | 25 (50) | 51 (197) | 73 (550) |

The number of streams, from one to four, changed little. Placing and spinning took the timestep at 10 Gbit/s from 0.51 to 0.64 s down to 0.42, and
left 25 Gbit/s at about 0.31. Pinning for good was no faster on the busy machine than going back to a core at each wake-up, and two jobs would collide.

**The aim of half the peer's time is missed.** The sum on 1x2 moves 1.3 GB/s, where plain threads move 5.7. Its threads mostly spin, so the
limit is probably the driving thread: it copies, adds and writes bytes that lie in other cores' caches, which an idle guest may have on other dies. That was not
profiled there.

## The short path

A waiting rank spins (`os::Spinner`), and keeps the node between calls that follow at once (`runtime/node_leader.cpp`).

| a sum of 8 B, on the busy machine | before | after |
| --- | --- | --- |
| Spinning, keeping the node and the new tag, on 1x2 (before: at ordinary priority) | 203 us | 43 us |
| No wake-up after a call that ends as it is posted, and one look-up of `/proc/self/task`, on 1x1 | 22 us | 5.4 us |
| All of it on 4x4, held to four cores, where nothing spins; the same for 4 MB | 830 to 1,000 us; 26 to 29 ms | 720 us; 19 to 20 ms |

A hop then costs 14 us, and Open MPI's 12. But the sum and its commit are three messages in a row on 1x2 where Open MPI has one, so
no driver can bring it under three times. Seven `getpid` and six `rt_sigprocmask` remain: they are 2% of a call, and guard against forks and handlers.
On the idle machine, a sum of 1 MB on 1x2 took 1,156 us, against 630 on the busy one. That is not explained.

## Languages

The worst gap was Fortran's long calls, at 1.2 to 1.65 of C's on 1x2: they copied their whole output first, so that a failure could restore it. Pages are now
saved as they are written over, while the links work. What that gains was not measured.
