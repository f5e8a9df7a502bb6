# A job begins afresh in silence if its nodes die in turn (fixed in part)

**Found by** an independent check of [the casting vote](half-the-nodes-restart.md).

**How it showed.** A job of two nodes had `--restarts`, and had confirmed a checkpoint in memory. Within one timestep, rank 0 was killed, and rank 1 some 60 ms later.
`restore()` gave "no rank holds a checkpoint", with the same culprits as at a first start. The documented loop started over, and the job exited with 0. No log named the loss.
Had they died at once, it would have been ended with 1 and the reason. A checkpoint that was flushed to a folder which has since gone fares the same.

Before the casting vote that job was ended with 137. One of three nodes began afresh then too.

**Cause.** A restarted node is admitted while the others compute, so the map lives on though no state does. `CheckpointWitness` guarded only a job that makes a new first map.

**Fix.** Every restore now reads the machine's note of a confirmed checkpoint as it begins. If it then finds none, it ends the job with 1 and the reason, whichever map admitted the node.
That replaces the second note, by which a first map asked for a restore.

**A wider rule** first ended the job also if only some states had died with their copies. That broke programs that answer `no_checkpoint` as the manual says, from their own files, so it was narrowed.

**What is left.** Ranks 0 and 3 of 2x2 keep each other's copies. Their deaths ended the job before the casting vote. Now its program is told of them, and the manual's loop starts over. That test is expected to fail.
Ranks without a launcher have no note. Nor has a job all of whose launchers were replaced since its last save or restore.

**Test.** `jobs.DeathsInTurn.*`, and `jobs.FreshStarts.a_job_that_loses_a_state_and_its_copy_with_half_of_its_nodes_fails_with_the_reason`.
