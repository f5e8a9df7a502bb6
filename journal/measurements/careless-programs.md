# Careless programs

## The problem

An independent check found four ways to a wrong success, where 100,000 seeded schedules and 1,000 real
faults had found none. Our random client is a model citizen: it looks at every outcome, keeps its
buffers, never forks and never passes a bad argument. The holes were all in what it never did.

## The choice

`tests/careless` runs programs that do those things, on real processes, since forks, exits and freed
memory do not exist in the simulator. [tests/README.md](../../tests/README.md) lists their habits.

- **Judge by the program's own count of timesteps, not by a history.** The history checker pairs calls
  by the library's sequence numbers. A rank that runs a call behind has the *same* numbers as the
  others, so that check cannot see it. Here every input depends on a counter that the rank keeps for
  itself, and takes from the library only on admission.
- **Keep a call's form for 16 timesteps.** If each call had another size or root, mixed timesteps would
  fail as a `mismatch`, and the wrong success would never show.
- **Short timeouts** (0.6 s for suspicion, 1.5 s for isolation), so that faults outlast them within a
  job of a few seconds. A busy machine then evicts nodes by itself, which is allowed.
- **Python under AddressSanitizer too.** The interpreter is not built with it, so the campaign preloads
  the sanitizer, and turns off Python's own allocator.

## It can fail

| library | jobs that failed | how |
| --- | --- | --- |
| `20ad715`, C++ | 12 of 12 | Wrong results in 9, use of freed memory in 3, a success after `isolated` in 1, assertions in 6, hangs in 2. |
| `20ad715`, Python | 11 of 12 | Wrong results in 9, assertions in 6, hangs in 5. |
| Planted: a destroyed request does not wait | 10 of 12 | Use of freed memory, or a wrong result. |
| Planted: one lock left out, under ThreadSanitizer | 3 of 6 | A data race. |

The first two rows are from before the programs set deadlines and links flapped.

## What it found

With the four known holes closed, 10 of the first 40 jobs failed, from two bugs. Neither gave a wrong
result. Both turned a good exit into a bad one.

1. **A node used Asio's error categories after their destructors had run.** A rank now leaves at the
   very end of `exit()`, and its node runs until then. Our own statics were each made immortal by hand,
   but Asio's are not ours to declare. Leaving sooner would not do, since the program's static objects
   may still make calls. So the linker drops every static destructor of the library
   (`runtime/static_objects.cpp`). Only UndefinedBehaviorSanitizer sees this one, so its test is the
   campaign's share in `make sanitize`.
2. **Python aborted at exit if a daemon thread was inside a call.** The interpreter unwinds such a
   thread when it asks for the GIL, out of a destructor. The thread is now parked.

A later run found a third, in new code. **The planner read a dead stack slot**: a `for` loop's step used
the variable that its condition declared, whose life GCC 12 ends too soon. It is now a `while` loop.

ThreadSanitizer found no race, in the runtime's tests or in the careless programs. I had expected some,
since threads had never been tried under faults. It cannot see the rings between processes, nor Python.

## Runs

All under AddressSanitizer and UndefinedBehaviorSanitizer, half in each language, on 32 cores that were
busy with other work (a load of 40 to 230).

| seeds | jobs | failed | successes judged | refused | `evicted` or `isolated` | faults | forks | early exits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 99 | 200 | 0 | 323,793 | 13,483 | 1,728 | 456 | 1,026 | 62 |
| 100 to 249 | 300 | 0 | 482,724 | 19,153 | 2,577 | 712 | 1,403 | 98 |
| 250 to 399 | 300 | 11, all by the third bug | 435,340 | 18,066 | 2,227 | 670 | 1,306 | 103 |
| the same, with that fixed | 300 | 0 | 450,648 | 18,716 | 2,198 | 673 | 1,365 | 103 |

Each count of outcomes is over all ranks. Heals are not counted as faults. Links flapped only in the last
two rows.

## Limits

- A seed fixes the program and the faults, but not the timing, so a failure may not come again. Its log
  is kept.
- It demands right answers, no crash and an end, but not progress. About a third of the ranks end
  unadmitted, having lost their majority or come back to a job that was over. The other campaigns check
  that nobody is left out without cause.
- Two threads never share a communicator, since the order of their calls would be anyone's guess.
- For C, Fortran and the MPI drop-in, the campaign has only [the endings](../decisions/endings.md).

Repeated after the last fixes, at `418cf07`: none of 120 jobs failed, with 246,610 successes judged.
