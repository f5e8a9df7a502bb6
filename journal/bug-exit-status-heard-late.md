# A rank's exit status was heard too late

## How it showed

An independent check found that a rank which had joined before `main` died at `exit(0)`, and that one which failed with an exit
handler of 3 s left, so that the others got `mismatch` for `membership_changed`. `quick_exit(0)` was a death too.

## Cause

The status came from an `on_exit` handler. A newer handler runs before it, for longer than the second that a released rank waits.
And if it is registered before `main`, it runs after the library's destructor, which is where a rank leaves. `quick_exit` runs neither.

## Fix

The status comes from the hook at the start of `exit()`. With `exit-hook` off, a handler that finds the destructor already past leaves
by itself, and a rank that destroys its last communicator registers a further handler, which hears of a failure before the program's
own. Only a `thread_local` destructor of over a second still comes first there: glibc tells no handler the status before those have run.
The library also has a handler for `quick_exit`.

## Test

`jobs.LeavingOrDying.a_rank_that_joined_before_main_leaves`, `a_rank_that_fails_with_a_slow_exit_handler_dies` and `a_quick_exit_with_0_leaves`.

An independent check read the fix, reran the first case, and ran the tests 15 times on a crowded host. All held.

`so_it_does_without_the_exit_hook` covers the further handler. With the earlier library, the others of that job got `mismatch`.

## Cost

`quick_exit(0)` now waits for the other ranks, as `exit(0)` does.
