# An independent check of names, operations and the bindings

It ran its own programs on real processes at `00b7b0a6`, on one busy machine, and compared what failed with `82ee616`.

## What held

| tried | result |
| --- | --- |
| Splits in a loop, with kills, exceptions, rejoins and `leave()`, at 1 to 3 ranks a node | 16 jobs and 450 lookups after a return, of which 165 gave a communicator. No wrong sum, older split or hang. |
| Requests' operations in 8 forms of C++ and C, each with 4 endings | 96 jobs, no wrong sum |
| A broadcast of 5 GiB into fresh memory on a local rank | Right, with no eviction |
| The drop-in, on Open MPI and MPICH | 300 rounds of splits, duplicates and frees on each, all right |
| 78 Fortran arguments on gfortran 12, 16 and flang 22, at `-O0` and `-O2`, with failures and `set_zero_copy` | 468 programs. Every call was right or refused. |
| 32 more Fortran cases on each, such as expressions, strings and wrappers | Two wrong with gfortran, as they are with no library |
| 30 dtypes, 15 views and 6 calls, under NumPy 1.24 and 2.4 | 2,700 calls on each: 990 right, and the rest failed openly |
| The examples of `82ee616` | They build and run in every language. |

## What it found

1. A split's name could hold `/`, so `world.duplicate("io/all")` and `io.duplicate("all")` had one path. A rank that came back
   reopened the other one, and summed to 1 instead of 4. A subgroup could take a split's name likewise.
2. `std::tie`, a pair or optional of spans, a map of pointers and a `std::function` passed for tables that an operation owns.
   Other ranks got a wrong sum once unwinding had changed what they referred to.
3. Destroying a communicator no longer closes it, which the changelog did not say. So "reopen it, or else split" put a
   restarted rank out of step with the survivors. And a temporary namesake that all had destroyed was reopened, and summed to 1.
4. gfortran passes `cells%salt` wrongly to a program's own `class(*)` argument. No known issue said so.
5. Splitting the previous round's child 1,000 times took 3.9 to 4.8 s by round 6,000, against 0.8 to 1.5 s before, in three runs each.

## The tests that changed

In the diffs that it read, no fault test's limit, timing or seed was loosened. Three guards were weaker. A helper thread's captured
table, and a global that a handler changes, had passed and became expected failures. Seed 1007721590 had begun to pass, and was folded
into an expected failure, where it guards nothing.
