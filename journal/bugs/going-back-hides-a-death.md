# A restore that goes back hides a death

## How it showed

An independent check of the clients found it. A model had the manual's loop, and also went back and halved its timestep
when it became unstable. One rank was killed just before that second restore. No rank got `restore_needed`. The
survivors halved their timesteps and the spare did not, so the job ended with 0 and a sum of 25. With no death it is 20.

## Cause

`Communicator::restore()` takes up the latest era, and outlasts deaths, even if the program has not been told that its
own era has ended. So survivors return to a place in the program that the newcomer never passes.

## Fix

On a rank that holds a checkpoint and has had no `restore_needed` since, a restore stays in the rank's own era. So a death
fails it like any call. A save that succeeds does not count as having told of one that its last steps heard of.

At first that held for every restore. But it broke correct programs that restore unasked at their only place, which three reproducers of other bugs do.
So a restore with the call stack of the process's first one still outlasts deaths: it returns to just where the newcomer's does. Python gives its own stack, by `restore_at()`.
A compiler that copies a loop's first pass makes two places of one, which errs on the safe side.

A program that goes back from a second place must now expect `restore_needed`, as the manual's loop does.
Four tests in `tests/engine/checkpoints_test.cpp` restored by the clock. They now first check that a barrier tells of the death.

[A later rule](two-places-pass-for-one.md) has replaced all of this.

## Test

`jobs.GoingBack.does_not_hide_a_death`.
