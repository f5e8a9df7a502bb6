# A named run under Slurm was never requeued if it lost the machine of its script

**Found by** an independent check of the operator's tools, under Slurm 22.05.

**How it showed.** If that machine died, the ranks went on with no output and no warning, and the job ended as `TIMEOUT`. If it was only marked down, or shut down in order, the job failed at once.

**Cause.** `--no-kill` stops Slurm's own requeue, and the only other requeuer was the script.

**Fix.** The script starts a second step, with a deputy on each machine. They take turns to ask Slurm whether the job still has the script's machine. If not, the deputy warns the launchers, waits for their save,
and requeues. It also requeues in the job's last 20 s, since Slurm takes minutes to find a machine dead. The script itself requeues on SIGTERM, unless the job is being cancelled.

Each start of the job now has its own key and verdicts, and requeues only while Slurm's count of restarts is its own. So a script that was frozen, and wakes, harms no later start. That case was not staged.

**Options that lost.** Without `--no-kill` Slurm requeues, but after the loss of any machine, and unsaved, so spares would be useless. A dependent job would have to be scheduled before Slurm forgets the first.
A wrong guess: that a machine which is marked down sends the script SIGTERM. It gets SIGKILL, and the job fails. So a deputy that is being ended asks Slurm for the reason, which differs from that of a cancel.

**Tests.** `jobs.ANamedRunUnderSlurm.*`, under a real Slurm.

**Cost.** One more step, and one question to Slurm every 10 s. Between that machine's death and the requeue, the ranks' output is lost.
