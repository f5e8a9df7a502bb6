# Half-filled scratch space passed for padding, and let a destroyed table through

## How it showed

An independent tester's operation kept its terms in scratch space, which each use left empty. An exception came in the middle of a
use, and destroyed its weights. Both ranks had 0 for 3 + 4, as a success, in 5 of 5 jobs.

## Cause

[The snapshot](exception-destroys-a-table.md) waits only 0.1 s for a running use, so it held the half-filled scratch space. Its first answer
was 14, and its second 7. Every byte in which two answers differed was taken for padding, and not compared.

## Fix

A first answer that differs is dropped. Unless the second is the rank's result, there are four in all after the first, on a stack that is
filled with zeros, ones, zeros and ones. A bit is padding only if it is the litter's in all four, and every other bit must be the rank's in all four. So
one odd answer cannot excuse a bit, and nor can padding that shares a byte with a bit-field. The snapshot's timer has a stack of its own, so as to leave the litter alone.

## Cost

After a throw, an operation that leaves junk in its padding runs five times in the snapshot for each use, where it ran twice.

## Test

`jobs.Unwinding.half_filled_scratch_space_does_not_pass_for_padding` gave the wrong sum without the fix. `nor_does_it_cost_a_correct_program_its_node` is its correct twin.

An independent tester reran the first case: the call failed as promised in 5 of 5 jobs. Both new tests' programs passed 10 times of 10 on a loaded machine, and no older test was changed.
