# An MPI job gave 75 for a stop that had not saved

**Found by** an independent check of the operator's tools, as part of [Slurm's warning](slurms-warning-reaches-every-process.md).

**How it showed.** The stop signal killed the model, and the job gave 75, as after a save. So did a model that was killed at the end of its grace period.

**Cause.** The order to stop carried the code 75 from the start, and nobody looked at how the ranks then ended.

**Fix.** A rank that ends with anything but 0 or 75 turns that order into one with the code 74, which all launchers take over. It is still a stop: systemd does not restart it, and Slurm's job is requeued only after the warning.
69 lost as the code, since systemd would have undone the operator's stop.

One case keeps 75: a job with no `--stop-signal`, whose ranks SIGTERM ends. The manual has always told models such as MITgcm to stop so, and to go on from their last restart files.

**Tests.** `jobs.ANamedMpiRun.does_not_give_75_*`.

**Cost.** A model that saves, and then exits with a code of its own, gives 74. A machine that was away, and only reads of the stop on a disk, still gives 75.
