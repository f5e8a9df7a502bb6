# Going back hides a death where the call stack is the first restore's

## How it showed

An independent check of the [rule for going back](going-back-hides-a-death.md) killed a rank just before the others went back to halve their timestep.
The newcomer kept the whole timestep, the sum was 25 for 20, and the job exited with 0. Three programs show it:

- Only a rank that has rejoined begins with `restore()`. For the others, the one that goes back is their first.
- A worker thread makes the restores of both places.
- There is one place, and a local variable says why the program has come there.

The reverse showed too, and has no test. `g++ -O2` copied the first pass of a loop that had `if (first)` before and after its only restore.
That restore then gave `restore_needed`, though it did not with `-O0`.

## Cause

`Session::begin_restore()` lets a restore outlast a death that no call has told of, if it has the call stack of the process's first one.
But the stack does not show that a rank will go on as the newcomer does.

## Fix

Only a restore that the main thread makes before it holds a checkpoint now sets the place. That mends the first two.

The third is open. To the library it looks like a correct program that restores unasked at its only place, and which has always been promised that this outlasts deaths.
Failing every such restore ends it, and breaks those programs. Not tried: to let the restore succeed, and keep the death due for the next call.

## Test

`tests/jobs/going_back_elsewhere_test.py`. The third is a known issue.
