# Losses, deaths, ends and stops: rules in place of guesses

## The problem

Two wrong answers and three losses had one root. The library inferred why a program restored, whether it had finished, and what a stop should unwind.
A right and a wrong program gave it the same bytes, so each fix had a counter-example:
[going back](../bugs/two-places-pass-for-one.md), [the last call](../bugs/repeated-last-call-gives-another-result.md),
[deaths in turn](../bugs/deaths-in-turn-begin-a-job-afresh.md) and [a local stream](../bugs/stop-destroys-no-local-stream.md).

## The rules

| rule | what went | what it breaks |
| --- | --- | --- |
| A lost state is `state_lost`. The survey asks whether any rank or launcher knows of a checkpoint. | One error for two things, and an `_exit(1)` inside `restore()` | A program that answers a loss from its own files |
| A death fails a restore that no call has asked for. | The death that stayed due, and the comparing of changed parts | A program that takes a failed restore for fatal |
| `finish()` is the last collective. | Kept calls, call stacks, rehearsals, and three kinds of packet with digests of inputs | A program whose last call, after its last save, is no `flush()` |
| A stop is the outcome `stopped`. | `exit()` inside `save()`, and the holding of other threads | A thread that only joins the one that saves |

## How `finish()` commits

| option | verdict |
| --- | --- |
| An offer to leave, with an outcome | An offer gives up the rank's other communicators for good. After `restore_needed` the program would have no rows. |
| A real `leave` of the world, with an outcome | A farewell needs no session, and often overtakes the commit. It also follows a job that was cut short or stopped. So a node that was left out while prepared would take it for a success. |
| A barrier, and then an ordinary leave | A death between the two gives a spare the rank. Its program starts, and may empty a file of results. |
| **Likewise, but every node remembers the barrier's success and reports it** | Chosen. A node that is given ranks after that tells its processes nothing, and only leaves for them. |

The verdict that commits the barrier may be the very one that gives the ranks away, so all being prepared counts as success. And the newcomer must report it in turn:
without that, `tests/model/leaving.pml` fails once the nodes that committed have died. The model has 95,518 states with six deaths. A stop ends with the same barrier.

**A wrong guess:** that nothing could follow that barrier but the leave. A request that was still open met another rank's leaving, and that cut the job short, with a warning that blamed a rank.
The simulator showed the warning, though not the `evicted` that the farewell could then give a distant rank. Such a mismatch now ends nothing.

## Ranks that leave without `finish()`

They still serve a newcomer's restore. Before, the newcomer announced each further call. Now that restore always flushes, and the newcomer's `flush()` gives that outcome,
so nothing is announced. A barrier is no longer repeated either, since nothing says which of the others' barriers it is.

## The exit code

A process leaves a note as its `finish()` succeeds, and the next `join()` that gets in removes it. So a script's later program is judged by itself.
To ignore every end after that would hide `./model && cp results /archive` failing. So a code that such a process chooses still counts. A signal does not, nor a shell's code for one.
The launcher of a stop is told before any thread can hear `stopped`, since that thread may end the process at once.

## Tests

`engine.Finish.*` kills a node at each event of a job's end. `tests/jobs/endings/finishing_test.py` does so on real processes. The simulator's checkpoint schedules used to spare
the last two timesteps, and now strike to the very end.

Of about 480 further schedules, one failed: seed 254 with stand-ins. A spare was paused for 9 s just as it was given two ranks. It woke after the job had finished, emptied their results as every process of the test did, and only then got `evicted`.
No library can keep such a process from its files, so that is a limit in the manual, and the test's paused processes no longer empty theirs.

## What the rules did to the size of `src/`

The fourteen commits that replaced guesses with rules added 3,394 lines of C++, Python and Fortran there, and removed 3,950. The study had expected three removed for each one added.
They are `10af0697`, `2f2df4bc`, `e95b2d9b`, `bc8cc766`, `2cf85b46`, `5e7aeb38`, `415f68f2`, `20d85188`, `e1ead211`, `a732b343`, `9fec550c`, `2bf0f908`, `d398d2bc` and `746c7eab`.
Later fixes of those rules are not counted, and may well have added as much again as the 556 that went. With replay, coding, messages and the rest, its C++ grew from 107,574 lines to 131,230.
