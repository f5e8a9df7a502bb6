# A check of `finish()`, lost states and stops

An independent check of [the rules for endings](../decisions/ending-by-rules.md) and of Fortran's exact sum, on real processes. Its verdicts are model-labelled.
Every find came from reading the code, and none from the sweeps.

## What it found

| what happened | the rule now |
| --- | --- |
| **A wrong sum.** With gfortran 12, an exact sum of a strided section that `associate` or `select rank` had named added other elements. | [It is refused](../bugs/exact-sum-drops-an-assumed-size-array.md). |
| With no checkpoints, a rank crashed, the others later called `finish()`, and the launcher gave 0. | `finish()` excuses only the deaths of its members. |
| In `./spinup && ./model`, the second program crashed in `join()`, or a rank died between the two. It never ran, and the launcher gave 0. | Each process counts its finishes and the joins after them, and the highest count decides. |
| `--fail-fast` answered a death in the commit by ending the others' scripts, and gave 0. | A death for which the launcher ends the others counts. |
| In a named run, a failing code after `finish()` was ignored, or had all ranks run again, by which machine was idle first. An `abort()` was ignored. | The run has finished. Those `resume` commands give 1, and later ones 0. |
| The manual's example gave 0 at a stop, so a script's next command ran as after a finish. | It gives 75. |

One flag for "a later program has begun" would not do: a rank that dies in the commit of the second `finish()` would then fail a job that has finished.
The other rule for a named run was to wait for every script, and try again after a failure. That gives processes ranks after `finish()`, and they may empty the results.

## What held

About 180 jobs, on grids of four to nine nodes. Each was judged by its exit codes, and by its results against a run with no fault. Where the outcome was a failure, it was loud.

| jobs | fault |
| --- | --- |
| 15 | Two ranks a node, and spares: a kill as each of the last five collectives starts, is prepared, and has committed |
| 36 | Likewise on disk with `--restarts`, through the flush of `finish()` |
| 36 | Likewise through the save, flush and commit of a stop, in a named run on two launchers, which was then resumed. Two of these 87 kills came too late to strike. |
| 36 | Likewise in the last four collectives of the examples in C++, Fortran and Python |
| 14 | A death just before `finish()`, and a second in the restore or the steps after it |
| 12 | Two or three deaths, or a pause, in the commit of `finish()`, on one to four launchers |
| 6 | A death before and in an unasked restore, with `start_save()` |
| 6 | A rank and its copy die. In memory the job fails. On disk it goes on, and it begins again if no checkpoint had reached a disk. |
| 7 | A move in the last save, or with a stop. A stop at or after the last save. All ranks abort or die on `stopped`. |
| 5 | `finish()` with a request open, with another thread in a call, and a launcher killed after it |
| 9 | Scripts that go on for 12 s after a death in or after the commit. `finish()` against another call, twice, and as the only call. |

Exact sums were right for 21 other kinds of argument. C was run only by its own tests, and no disk was made to fail.

## What stays

- [A late wait for a save](../bugs/late-wait-for-a-save-loses-the-job.md) still fails the job, loudly. The new rules change nothing in that entry's argument.
- A signal that ends a script's later command, such as a crash of `./plot` in `./model && ./plot`, still passes for a death after `finish()`, and gives 0. The launcher sees only the script.
- A `finish()` whose flush is refused fails, though the results are written.

## The tests that the rules changed

| tests | verdict |
| --- | --- |
| `ADeathAfterTheLastCall` | **Looser, and mended.** Its cases all went over to `finish()`, though ranks that leave without it still serve a newcomer. Three cases again cover repeated deaths, disks and two ranks a node, and that nobody else runs again. |
| `engine.ALastSum` | **Looser, and mended.** The survivors gave 0, so a sum without them passed. |
| `FreshStarts` | Was looser, with two reasons for any case. Another check has since given each case its own. |
| The checkpoint schedules | Stricter: faults strike to the end, and a process empties its result. A paused one is excused from that new step only. It may be paused after any check of the library's, so the limit is real. |
| `engine.Checkpoints`, `CheckpointsAfterADeath`, `GoingBack`, `Deaths.NeverSendAJobBackPastItsLastFlush`, `jobs.GoingBack`, `StartingOverUnasked`, `DeathsInTurn` | As strict, with the same stories. Only the error, or the call that tells of the death, differs. |
| `steered.cpp` | It now waits before `finish()`. That keeps the story of `ADeath` and `StoppedWhileRanksFinish`, but broke two tests of a finish's record, which now end without it. |
| The audit | As strict, with two more checks. A rank killed in `finish()` is excused only if another ended well. |
| `RepeatedLastCalls`, `ADeathAfterTheLastSave`, `OutputAtAStop`, `TidyingAtAStop`, the Fortran tests, the ocean's 15 lines | As strict. The awkward sums lacked named sections, and now have them. |
| `AWriterThatWaitsForLines`, `TheMainThreadGivesNoResult`, `AStoppedWorkerUnwindsFirst`, `AStoppedExecutor` | **They keep their assertions but not their stories**, since the programs now end their own threads. That is the documented break. What they still show is that each caller gets `Stopped`, and no other thread anything. |
| Four reproducers of earlier bugs: a death after the last call, and three of disks | Outdated only in their programs. All four held with their checks unchanged, once one program called `finish()` and the other restored again on `restore_needed`. |
