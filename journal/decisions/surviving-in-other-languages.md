# `survive()` and stops in C, Fortran and Python

## The problem

A stop at a checkpoint used to end the process from inside `save()`. In Python that ends only one thread, so 277 lines imitated an orderly end for the others.
They read the local variables of `threading`, sent asynchronous exceptions and walked the garbage collector's objects. Seven bugs were found there in turn, and the last two cases were
[the same program with two meanings](../bugs/stop-leaves-a-python-thread-waiting.md). Each language's example also had its own copy of the restore loop, and each started over on a lost state.

## What was chosen

A stop is an outcome. Python raises `Stopped` in the thread that made the call, and the program ends its other threads as after any exception. All of the imitation is deleted.

| question | choice | why not the other |
| --- | --- | --- |
| Is `Stopped` a `Failure`? | No, only a `SystemExit` | A loop that retries every `Failure` or `Exception` would spin until it is killed. |
| Is `StateLost` a `NoCheckpoint`? | No | Every existing `except NoCheckpoint` would start over on a loss. |
| Does a Fortran call without `outcome` jump out of `work`? | No | A batch's `longjmp` already leaks allocations and needs the library to track locks. `work` returns its outcome. |
| Is a failure in `begin` retried? | No | Between a death and `start_over()` every call fails, so Python's loop would never end. `begin` makes no collective. |
| Does `finish()` flush standard output? | Yes, each language's own | A rank that prints its result, finishes and is killed would leave a job that exits with 0 and has no result. The tests print without a flush. |

**Wrong guess: a subclass of `SystemExit` ends a thread in silence.** `threading.excepthook` compares the class itself, so 14 tests found a traceback from each stopped worker.
The package now wraps that hook, for `Stopped` alone.

**Wrong guess: a job of one rank is the simplest way to test `state_lost`.** Its launcher ends it before `join()` returns. The tests kill two ranks that keep each other's copies.

## The ocean

`survive()` has no hook between the restore and the work, and the ocean had two things there.

- A checkpoint of its second version lacks a part, so the restore is refused. The ocean now converts it by one save, and calls `survive()` again.
- Only its restore has a deadline. The function that gives the state sets it, and the work lifts it. So `start_over()` has it too, and a barrier first waits for ranks that read old files.

It takes 14 lines more than a model that survives nothing.

## Cost

A thread that nobody ends now lasts until the grace period is over, and its files are not flushed. The run still resumes. A main thread that only joins a stopped worker must ask `world.stopped`.

**Tests.** `jobs.SurvivingInC`, `jobs.SurvivingInFortran` and `jobs.SurvivingInPython`, which kill a rank in each of the program's calls in turn.
