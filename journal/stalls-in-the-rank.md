# Stalls in a rank's own process

A node that is silent for the suspicion timeout is left out. An independent check found two ways for a
healthy one to go silent. `tests/runtime/hindrances_test.cpp` has both.

## A signal handler inside a call

The program's thread drives the node while it waits, and a handler on that thread held the node too.

| option | |
| --- | --- |
| Only the progress thread drives | Two more wake-ups a collective ([transport.md](transport.md)). |
| Let go of the node around each sleep, with a watchdog | A handler can still strike between sleeps. |
| Block signals, and look for them every 100 ms | Idle ranks wake for nothing, and timers' signals merge. |
| **Block signals, and watch a `signalfd`** | Handlers run at once, with the progress thread driving. Seven more system calls a collective, and none a packet. |

CPU seconds on 3x3, three runs each, on a machine with a load of 38 on 32 cores:

| | before | after |
| --- | --- | --- |
| 10,000 sums of 8 B | 10.2, 11.0, 9.9 | 11.0, 10.8, 10.0 |
| 6 sums of 16 MB | 1.33, 1.47, 1.35 | 1.35, 1.48, 1.46 |

A handler can still stall the node by interrupting `malloc`, or the few instructions for which the inbox
is locked.

## A hung disk

Each failed call waited 50 ms for its flight recording, since a program may exit on the news. One death
that failed 150 communicators made that 7.5 s. Not waiting would lose the recording of a program that
aborts. Waiting only while the last write was quick would still let a disk that takes 40 ms stop the
node. So all waits share one allowance: 50 ms at once, and a twentieth of the time in the long run.
