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
- **Further one-way streams, each with a thread at either end** (`transport/side_streams.hpp`). The threads block in the kernel and
  share nothing but a queue, so there is no pool, no handing over of sockets, and no spinning. Short packets never leave the driving thread.
- **Sums on other threads.** They would need the engine to wait for work that touches a caller's buffer, at every failure and every exit. Not built.
  A sum's bits cannot depend on the threads, since none of them adds anything.
- **Sending from the caller's buffer** on those threads would save a copy, for the same price. The driving thread copies instead.
- **Streams from the start** would cost every idle link sockets and threads. A link asks for them once it has carried 8 MB in 25 ms.
- **Streams for calls of 1 MB** gained nothing, and took twice the CPU: 568 against 630 us on 1x2, and 1,270 against 768 on 2x2.

## The tag

Intel's multi-buffer library (`libipsec-mb`) has the only wide AES-GMAC in Debian 12. It exists for x86-64 alone, so elsewhere
OpenSSL makes the same tags, and a test compares the two. It adds 13 MB to the library, of which few pages are ever touched.
Encryption stays with ChaCha20-Poly1305: one AES-GCM key should not encrypt for days at these rates, where tags alone have no such limit.
