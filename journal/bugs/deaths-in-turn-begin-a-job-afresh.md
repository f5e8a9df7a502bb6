# A job begins afresh in silence if its nodes die in turn (open)

**Found by** an independent check of [the casting vote](half-the-nodes-restart.md).

**How it showed.** A job of two nodes had `--restarts`, and had confirmed a checkpoint in memory. Within one timestep, rank 0 was killed, and rank 1 some 60 ms later.
`restore()` gave "no rank holds a checkpoint", with the same culprits as at a first start. The documented loop started over, and the job exited with 0. No log named the loss.
Had they died at once, it would have been ended with 1 and the reason. A checkpoint that was flushed to a folder which has since gone fares the same.

Before the casting vote that job was ended with 137. One of three nodes began afresh then too.

**Cause.** A restarted node is admitted while the others compute, so the map lives on though no state does. `CheckpointWitness` guards only a job that makes a new first map.

**Test.** `jobs.DeathsInTurn.a_job_does_not_begin_afresh_if_both_die` is expected to fail. With one death the job restores. No fix was tried.
