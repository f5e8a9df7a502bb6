# A finished job waited for `start-timeout`

**How it showed.** Independent testers saw it if a machine came back too late, if a rank skipped a second `join()`, or if one rank of a restarted node died before joining. Each now has a test that brings it about.

**Cause.** The launcher ends a job whose nodes all wait to join, and are too few for a first map. It did not once a rank had finished, since a restarted latecomer is no failure, and is ended in another way.
But that other way passes over nodes that their launcher has started only once.

**Fix.** That check stays on while the launcher runs such a node, unless a rank of it is in the job or was evicted. As ever, every node that runs anywhere must answer, again and again, that it waits to join. So no rank is ended that is saving its results.

**Tests.** `jobs.WaitingToJoinAFinishedJob.a_machine_that_came_back_too_late_is_ended` and `so_are_ranks_that_wait_in_a_second_join_for_one_that_has_finished` hang without the fix.

**Cost.** Those ranks get SIGTERM within seconds, and the job fails, where they got a `JoinError` after `start-timeout`, which a program could have caught.

At first it also [ended a sound, smaller job](smaller-second-job-is-ended-as-it-joins.md), and could [give a wrong exit code](finished-jobs-joiners-blame-a-mended-crash.md).

**Still open.** A node answers no question until all its ranks have called `join()`. If one has ended instead, the others wait for `start-timeout`, and so does the job.
`so_they_are_if_its_node_has_other_ranks` and `so_is_a_restarted_rank_whose_nodes_other_rank_died_before_joining` are expected to fail.

Ending such ranks by their notes was considered, and not written. One that is inside `join()` has the same notes as one that waits to leave, which must not be killed, and under `mpirun` or `srun` the rank that has ended may be
another launcher's. A fix seems possible, with a new note that launchers pass on.

An independent tester found two more such waits, where a wrapper starts a program after one that was killed, or evicted. The earlier one's note is still there, so the rank passes for one that is in the job, or was evicted.
A process's first `join()` now takes those notes. `jobs.AKilledRanksScript.does_not_keep_the_finished_job_waiting_by_trying_for_ever` covers the kill, and the eviction has no test.
A loop such as `until ./model` is turned away for ever, so the launcher ends it once that has gone on for five looks after a rank has finished.

**Since mended.** A rank leaves a note for as long as it is inside `join()`. A node whose running ranks all have one, and that lacks a rank for good, is counted as waiting to join without being asked.
So the usual check ends the job, and still only once nothing else runs. The note names its process group, since a program may join another job under another number.
