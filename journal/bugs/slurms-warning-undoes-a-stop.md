# Slurm's warning undoes a stop at a checkpoint

**Found by** an independent check of the operator's tools.

**How it showed.** Under a real Slurm, `gridcast stop --at-checkpoint` was waiting for the next save when the warning of the time limit came. The job saved, the command gave 0, and the job was requeued. Without the warning it is not.

**Cause**, as read. The verdict 75 does not say who asked, and `gridcast-resume.sbatch` requeues any 75 after the warning.

**Fix.** None yet. The verdict should tell the command from the signal.

**Test.** `jobs.ASlurmJobThatOwesAStop.is_not_requeued_after_the_warning`, which is expected to fail.
