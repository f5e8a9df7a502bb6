# Stalls in a rank's own process

A node that is silent for the suspicion timeout is left out. Independent checks found three ways for a
healthy one to go silent. `tests/runtime/hindrances_test.cpp` has them all.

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

## A custom operation, or a local rank that is stopped

The node ran a custom operation itself, or waited for the local rank that holds it. So a rank that was
stopped for 4 s got its node evicted, and so did an operation that took that long. The socket to a
local rank blocked too, once it was full or a message had come only in part.

| option | |
| --- | --- |
| A second thread that only beats | The node would look alive, but route and vote nothing, so a recovery would wait for the operation. |
| Drive the node from inside the wait | Every caller up the stack would have to survive a new map in mid-step. |
| Run an operation in the node while it is quick | The first slow one is found too late. |
| **The lane waits, and the operation runs elsewhere** | Chosen. Built-in operations keep their path. |

The node leader's operations run on a thread that starts with the first of them. Operands are copied, and
a rank's notices queue behind its operations, so a failed call cannot return while its operation runs.

Microseconds for an allreduce on 2x2 with emulation off, three runs each, at a load of 75 on 32 cores:

| | before | after |
| --- | --- | --- |
| 8 B, `Op::sum` | 292, 264, 352 | 266, 293, 289 |
| 8 B, custom | 303, 335, 283 | 385, 418, 395 |
| 8 MB, `Op::sum` | 30,700, 28,800, 26,100 | 26,300, 36,600, 27,100 |
| 8 MB, custom | 22,600, 31,500, 20,900 | 25,300, 28,400, 30,600 |
