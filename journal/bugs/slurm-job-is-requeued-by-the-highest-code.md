# A Slurm job is not requeued when it should be, and is when it should not

**Open.** `tests/jobs/requeueing_test.py` shows it, with scripts that stand in for `srun` and `scontrol`.

An independent check of named runs found it under a real Slurm. After one launcher got SIGTERM, the job ended as failed. After one was killed
and a spare made that good, a stop at a checkpoint requeued the job.

`srun` gives the highest of its tasks' codes, and `tools/gridcast-resume.sbatch` takes that for the run's verdict: 143 for a stop for good, and 137 for
lost machines. The launchers should leave the kind of their end where the script can read it.
