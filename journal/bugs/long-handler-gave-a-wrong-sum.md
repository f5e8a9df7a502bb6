# A long handler gave a wrong sum, and `exit()` in one lost its exit handlers

## How it showed

An independent check of [the guard on custom operations](exception-destroys-a-table.md) let the handler take 40 s, as one that
writes a checkpoint may. The others had a wrong sum as a success. And when a local rank called `exit()` in the handler, it ended
a second later without its exit handlers and destructors.

## Cause

The guard gave up after 30 s, whatever the program was doing. And a rank that exits waits for its operations to return, which one that
is held until the handler ends never does.

## Fix

Time alone no longer lets an operation go on: after 30 s it does so only if some thread waits in the library, since the unwinding one
may be joining it. An exit calls the held operations off, and they give no result.

## Test

`jobs.Unwinding.nor_does_one_whose_handler_takes_long` and `an_operation_that_is_held_up_does_not_cost_an_exit_its_handlers`. For a
correct program, `a_helper_thread_that_waits_for_a_request_can_be_joined_by_an_exception`.

The test of the exit at first allowed five attempts, since a node that takes a second to halt also costs a rank its handlers. It now has
one: the exiting thread's clock stands still, and it exits only once it has been given the operation.

## Cost

A handler that waited outside the library, for a rank that needed this rank's open request with a custom operation, then hung. That is fixed:
after 30 s the operation goes on, and [a snapshot](exception-destroys-a-table.md) tells whether its table is gone.
`jobs.Unwinding.a_handler_may_wait_elsewhere_for_a_rank_that_needs_its_request` failed before.
