# A death after the last call failed the job, with a spare free

**Open** for a program that takes timesteps after its last save: `jobs.ADeathAfterTheLastCall.is_made_good_long_after_the_last_save`.

## How it showed

It was a known limit, which an independent check showed on the real programs. A rank was killed before it had written its result. A spare
took over, and its `restore()` gave `mismatch`. With checkpoints in memory, the whole run was lost.

## Cause

A restore needs every rank, and so does each call after it. The others' programs had ended.

## Fix

Their libraries stand in for them (`client/session_leaving.cpp`). A leave holds only for its era. In the next, the rank serves the restore, and makes again
whichever of its first eight calls since the checkpoint the newcomer asks for.

| option | why not |
| --- | --- |
| Tell programs to write their results, and then make a last call | It only moves the gap, and helps no program that exists. |
| Start all ranks again from the checkpoint | Finished ranks would write their results twice, and a checkpoint in memory dies with them. |
| Keep every call since the checkpoint | That is a copy of all that the job sends. This is why the bug stays open in part. |
| Repeat the kept calls in order, unasked | We built that first. A newcomer skips the `flush()` that follows the save inside a loop, and got `mismatch`. |
| Match calls by their arguments alone | A sum that follows only a restore would meet the others' last sum, and succeed. So the call stack is part of the signature. |

At first nothing checked a repeated call's result, which [gave wrong ones](repeated-last-call-gives-another-result.md). An interpreter over the C API has one call stack for all its calls, unless it uses `find_places_by()` as Python does.
A death once all ranks have left still fails the job: nothing says whether that rank had written its results.

## Tests

`tests/jobs/endings/after_the_last_call_test.py`, `jobs.ADeath.after_the_last_call_is_made_good_by_a_spare`, and `Checkpoints.RanksThatLeaveServeANewcomerUnlessAllHaveLeft`, which kills at 500 pairs of moments.
`tests/model/leaving.pml` has the new step.

## Cost

Up to eight calls after each save copy their input, of at most 64 KiB, and walk the call stack. That was not timed.
