# A restore leaves out a shared result

**Found by** an independent check of the known limits. A timestep read the previous sum from a shared result. After one death the job gave 0, with another answer.

**Cause.** No checkpoint held results. The failing call zeroed a survivor's, and a newcomer's was new.

**Fix.** Saves hold them and restores put them back: see [the decision](../decisions/shared-results-in-checkpoints.md), which has the cost.

**Test.** `jobs.ASharedResult.*`: going back, a replay, a request, a disk, and a result that is opened late. Without the fix the sum was 4,447,646 for 21,972,646.

## An independent check of the fix

| it found | mend |
| --- | --- |
| A save beside an open sum into a result held the sum before. We had reasoned that the program must make that call again, but it may save and then wait. | Such a save is refused, as it is for a part of the state. |
| In Python a failure kept a worker's result alive in a cycle, so `start_save()` had another size, and the job ended. | `survive()` collects cycles before it restores. A request also takes the last save's results, and leaves out new ones that are still zero. |

`jobs.ASharedResult.that_a_request_has_yet_to_write_refuses_a_save` and `jobs.AResultInAFailuresCycle.*` show them.
