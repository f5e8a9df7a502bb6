# Leaving or dying

## The problem

Destroying the last communicator was leaving. An exception, `sys.exit(3)` and `return 3` all destroy
it, so the others got `mismatch`, which no retry loop expects, and the launcher often blamed one of
them. `tests/bindings/departures_test.py` has each case.

## Options

| option | |
| --- | --- |
| Look at `std::uncaught_exceptions()` only | Misses `return 3`, C's free and fail, and Python's `sys.exit(3)` from a function. |
| Leave only at `exit(0)` | A program that goes on for an hour holds all others, and cannot join again. |
| Have the verdict turn an early leave into a change of members | Needs no guess about the exit. But a program that really is a call short would no longer hear `mismatch`, and a leaving majority would strand the rest. |
| Close the node at once on an exception | The node's other ranks, and ranks elsewhere, may then end before the cause does, and get the blame. |
| **Keep the node until the exit status is known, for a second at most** | Chosen. |

It has two costs. `_exit(0)` just after the last communicator is now a death. Forked workers do
that as a rule, so they still leave at once. And a rank that takes over a second from a clean destruction
to a failing exit has left by then.

Closing a split communicator is a collective too, and its members would get `mismatch` before the
process had died. So a close waits for the rank's next call.

## Exiting with a call open

An independent check found a wrong sum reported as a success. `exit()` destroyed a static buffer while
the node, which ran until the last destructor, was still sending it. `tests/bindings/exiter.cpp` shows it.

| option | |
| --- | --- |
| One handler, registered by `join()` | Runs after the destructor of any newer static object. |
| A `thread_local` destructor | Runs first, but only on a thread that has one, and cannot tell `exit()` from a thread's end. |
| Retire the node, as `abandon()` does | Takes the session's lock, which a signal handler may have interrupted. Other threads and ranks hear `evicted` at once, and may rejoin, or exit first and get the blame. |
| Always `_exit` | Loses the program's unflushed files. Kept for a node that does not halt within a second. |
| **Each call makes our handler the newest, and it halts the node** | Chosen then. It still ran too late for some buffers, and [endings.md](endings.md) replaces it. |

A halted node keeps its links open, so the rank still dies with its process. A local rank asks its node
to halt, and waits for the answer. Since a destructor may wait for a request or join a thread that is in a
call, waits end with `evicted` after two seconds. Each call pays for a walk over glibc's exit handlers
and two changes of the signal mask: a barrier on one node went from 8 to 10 or 11 µs of CPU, on a busy machine.

## Who failed first

The launcher looked for ended processes once a tick, in rank order. It now notes the order in which
their `pidfd`s become readable, at the cost of a third descriptor for each. Between machines, the first
failure is still the first that is heard of.
