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

The call stack is no longer read. Every restore outlasts deaths. If no call had told the rank of one, it stays due: the rank's next call is never begun, and its node asks for a new era instead (`client/untold_death.hpp`).
So all ranks get `restore_needed`, the newcomer too, and no rank need know why another restored. An era that was asked for fails an unasked restore. Otherwise ranks that begin each trial with one take turns to hide it.

| tried or weighed | verdict |
| --- | --- |
| Only the main thread's first restore sets the place | It mended the first two programs alone. |
| Fail every restore for a death not yet told | It ends programs that take a failed restore for fatal, as they were promised they could. |
| Keep the death due without exception | It fails a program that hears of a death from outside, restores, and then saves or flushes. |

**Cost.** One more recovery and restore, if a death meets a restore that goes back.

For the last row's sake, a restore that changed no byte lets flushes and saves pass. At first that was so for [any save](save-after-going-back-hides-a-death.md). Now the ranks compare which parts they have changed,
and the death stays due for the first other call.

**Still open.** All ranks may change the same parts, the survivors for a reason that the newcomer lacks. Such a program makes the very same calls as one that has told its newcomer the reason, so no rule can pass one and fail the other.

**A rule that fails both** was built: the first save passes only if no rank's state has changed. It ended the wrong result, and the marked test passed. But two independent scripts that show
a full disk after a reboot hear of a death from outside, restore, and save their next step, as `b901ad5f` allowed. Their save then gave `restore_needed`: one failed, and the other tested nothing.
Both held with a barrier and a second restore. The rule was left out, since such programs must keep working.

## Test

`engine.GoingBack.*` and `tests/jobs/checkpoints/going_back_elsewhere_test.py`, whose last test is the known issue.
