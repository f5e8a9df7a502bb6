# A job whose survivors were split by deaths was not ended

**How it showed.** An independent tester saw one still waiting after 41 s. The middle node of a 1x5 mesh is enough to show it.

**Cause.** The [check for a stranded job](../decisions/stranded-jobs.md) only counted the voters. Four of five are a majority, but not if they cannot reach each other.

**Fix.** Launchers also tell each other which nodes they counted. If all of those need a majority, no restart is expected, and no piece that the first map's links connect is over half of the latest map, the job is ended. Where the command can be run again it still waits, since a restarted node joins the pieces.

**Test.** `jobs.SplitByADeath.the_job_is_ended`, and `but_not_if_the_command_can_be_run_again` for the other side.

**Cost.** A list of nodes in the launchers' messages, while calls wait for a majority. Restarted nodes count towards a piece, so one that is large enough only with them still waits until they give up, at `start-timeout`.

**Checked.** An independent tester saw three split grids ended. No job was ended that could go on: a torus with the same deaths, a piece of over half, a paused middle node, `--restarts`, or a `restart` fault that was still due.
