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
own. The `thread_local` destructors come earlier still, so it also registers one of those. Once that has run, the rank waits for the status, or for that thread's end.
The library also has a handler for `quick_exit`.

**What is left**, with `exit-hook` off: a slow destructor that is not behind ours. It belongs to another thread than the one that destroyed the last communicator, or
was made in the second after that. glibc runs a thread's newest destructor first, tells no handler before, and lets no thread add to another's list. So until it returns, no code of ours
runs there, and the process looks like one that goes on and spends the same time in the same function. That one was promised to leave in a second, and the others may be waiting for it.
To tell them apart is to see into `exit()`, by changing it or by stopping the thread to read its stack. The first is the hook, which the setting forbids, and the second
needs a signal of the program's, which would cut its sleeps short.

## Test

`jobs.LeavingOrDying.a_rank_that_joined_before_main_leaves`, `a_rank_that_fails_with_a_slow_exit_handler_dies` and `a_quick_exit_with_0_leaves`.

An independent check read the fix, reran the first case, and ran the tests 15 times on a crowded host. All held.

`so_it_does_without_the_exit_hook` covers the further handler. With the earlier library, the others of that job got `mismatch`.
So they did in `and_with_a_slow_thread_local_destructor`. `a_rank_dies_though_another_thread_has_just_let_go_and_exit_is_not_hooked` is expected to fail.
Another independent check read the fix for `thread_local` destructors, and ran these tests, also under the sanitizers.

## Cost

`quick_exit(0)` now waits for the other ranks, as `exit(0)` does. With `exit-hook` off, a rank leaves only after the `thread_local` destructors of a thread that lets go and ends.
