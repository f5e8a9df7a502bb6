# A node behind a firewall that woke, and was then paused, was taken for dead

## How it showed

An independent tester had node 1 of 2x2 refuse all calls, and stopped node 3 before the drop-in's first sum. Three seconds into the sum, node 1 was stopped for 15 s and node 3 went on. The sum failed for good on all ranks.

## Cause

A node's [idle connections](mpi-waits-a-year-after-deaths.md) tell its neighbours that it lives. It closed all of them a second after it woke, even towards a neighbour that it had called and that had not answered yet.

## Fix

On a side where it is the caller, it holds on unless its own calls are refused too. On the others no wait would bring a line, so it lets go as before.

## Test

`jobs.DropIn.so_does_one_that_begins_after_it_woke_and_before_it_has_a_line` failed before.

An independent tester reran the case twice, and tried five other such pauses, of nodes 0, 1 and 2. All the sums succeeded. A death in the pause failed them 10 s later, and so did a firewall that left a node no line.

## Cost

A leader keeps two more descriptors. If calls to a node are refused, and its own are silently dropped, the first sum now waits with a warning, as for a machine that is cut off. It used to fail.
