# `std::cout` was never flushed at exit

## How it showed

An independent check found that after `sync_with_stdio(false)` a program lost all of its output, and exited with 0. So did a
plain MPI program under the drop-in.

## Cause

The library drops the destructors of its static objects, since a node runs on during `exit()`. One of its files included
`<iostream>`, whose static object counts the users of the standard streams. They are flushed only when that count falls to zero.

## Fix

`static_objects.cpp` lets that one destructor through. So such an include is now harmless wherever it comes from, and
the build need not look for one. A rank that must end without its destructors now flushes `std::cout` beside stdio.

## Test

`jobs.ProgramsOwnState.cout_is_flushed_at_exit`.

An independent check read the fix and reran the first case, which held.

## Cost

None.
