# The exit code is that of another cause

**Open.** `TheExitCode` in `tests/jobs/job_ends_test.py` shows the first three.

Independent checks of the launcher found four cases. The causes were read.

| what happens | cause |
| --- | --- |
| A program that keeps failing gives 69, so Slurm requeues it without end. | The back-off counts against `--patience`. |
| A rank fails and nothing can replace it. The job gives 1, and not the rank's code. | The launcher's own order has the code 1. |
| A spare finishes a rank while the temporary folder is full. The job gives 137. | The launcher learns a spare's rank only from a note, and a failed write is ignored. |
| A restart that comes as the others leave replaces the first failure's code with its own. | Its failed `join()` counts as the rank's failure. That moment is too short for a test that fails every time. |
