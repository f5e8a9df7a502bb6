# A job stops when exactly half of its nodes restart (open)

**How it showed.** One machine of two was restarted. Every node then ran, and no collective ever did again.

**Cause.** A restarted node has no vote, and the rest are no majority.

**Fix.** None. Half of a map meets every majority of it, so the plan was to let a half decide once each other member has answered
from a new process. That is safe if the old processes have ended, and also if those of one half are only cut off. It is not safe if
a partition parts the halves and each side restarts the machines that it has lost, as a cluster's manager may. Each old half then
sees exactly what it would see after a real restart of the other, and both would go on with one history. This was worked out on
paper, and not in the model.

No rule that treats the halves alike can tell those cases apart. Today no safety rests on one process running for each node. Two ways
remain: to assume that, or to let only the half with the lowest node go on, which helps with one machine of the two. Either also
changes the launcher's rule for ending a job, and the checkers' rule that only a majority goes on.

**Test.** `jobs.HalfTheNodes.restart_and_the_job_runs_again` is expected to fail.

**Cost.** None.
