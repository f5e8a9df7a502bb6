# A `fork()` beside a throw stalled it for a minute, and cost the node its place

## How it showed

An independent tester's correct program had a sum with a custom operation open. One thread forked a helper that lived on, while another caught an unrelated
exception. The throw took 61 s, and the node was evicted, in 3 of 3 jobs. It was new since `d371e03`.

## Cause

Only the rank's end of the line to [the snapshot](exception-destroys-a-table.md) was closed in forked children, so the helper kept the other. `fork()` also holds the allocator,
so that same snapshot [ended, for another to be taken](logging-operation-was-evicted.md). The rank hears of that by the line closing, which the helper prevented.

## Fix

Both ends are marked before any fork can come (`open_socket_pair()` in `os/forks.hpp`). `os/socket_keeper.cpp` had the same mistake, though no harm was seen there, and is mended too.

## Cost

None.

## Test

`jobs.Unwinding.another_thread_may_fork_beside_a_throw` lost a node without the fix.

An independent tester reran the first case: 3 of 3 jobs ended well, with 300 rounds each. The test passed 5 times of 5 on a loaded machine.
