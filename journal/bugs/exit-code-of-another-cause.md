# The exit code was that of another cause

Independent checks of the launcher found four cases.

| what happened | cause | fix |
| --- | --- | --- |
| A program that kept failing gave 69, so Slurm requeued it without end. | The back-off counted against `--patience`. | Patience counts from the back-off's end. A standby waits for as long as enough hosts have places. |
| A rank failed and nothing could replace it. The job gave 1, and not the rank's code. | The launcher's own order had the code 1. | That order has a kind of its own, and the first death gives the code. |
| A spare finished a rank while the temporary folder was full. The job gave 137. | The launcher learns a spare's rank only from a note, and a failed write was ignored. | The note is a symbolic link, which needs no block. It still needs an inode. |
| A restart that came as the others left replaced the first failure's code with its own. | Its failed `join()` counted as the rank's failure. | A member's death stands until its node has got in again. |

**Tests.** `TheExitCode` in `tests/jobs/endings/job_ends_test.py`. The moment of the fourth is too short to hit every time, so there the restart fails before its `join()`.
