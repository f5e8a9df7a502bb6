# A Slurm job was not requeued when it should be, and was when it should not

**How it showed.** An independent check of named runs found it under a real Slurm. After one launcher got SIGTERM, the job ended as failed. After one was killed
and a spare made that good, a stop at a checkpoint requeued the job.

**Cause.** `srun` gives the highest of its tasks' codes, or 253 if any ran out of memory. `tools/gridcast-resume.sbatch` took that for the run's verdict: 143 for a stop for good, and 137 for
lost machines.

**Fix.** A launcher that knows how the run has ended leaves a file of that code's name in a folder of the script's. One that is interrupted or killed leaves none. If there is none at all,
and a signal ended the tasks, the job is requeued, unless Slurm is cancelling it. A wrapper that noted each task's code would not do, since SIGTERM and `gridcast stop` both give 143.

**Test.** `tests/jobs/named_runs/requeueing_test.py`, with scripts that stand in for `srun` and `scontrol`.
