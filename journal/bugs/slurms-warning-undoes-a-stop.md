# Slurm's warning undoes a stop at a checkpoint

**Found by** an independent check of the operator's tools.

**How it showed.** Under a real Slurm, `gridcast stop --at-checkpoint` was waiting for the next save when the warning of the time limit came. The job saved, the command gave 0, and the job was requeued. Without the warning it is not.

**Cause.** The verdict 75 does not say who asked, and `gridcast-resume.sbatch` requeues any 75 after the warning.

**Fix.** The command itself makes a file `stop` among the verdicts before it asks, so no order of events can lose it. The script then never requeues, even if the save is late or machines are lost.

**Test.** `jobs.ASlurmJobThatOwesAStop.is_not_requeued_after_the_warning`. The fix was not run under a real Slurm.
