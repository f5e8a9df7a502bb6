# A stop ended the idle nodes that the ranks needed to save

An independent check of the launcher found it. A stop at a checkpoint signalled every process. The idle nodes between the ranks ended at once, so the model's last sum hung. No rank saved, and all launchers gave 75.
A SIGTERM to all launchers did the same.

**Fix.** An idle node ignores those signals. Each launcher tells the others whether it has ranks, and kills its idle nodes once no rank needs them, or after the grace period (`launch/mpi/idle_nodes.cpp`).
A launcher that alone is interrupted must not wait for ranks that will go on. So it waits for a second, and then only for machines that are ending too.

**Tests.** `keeps_its_idle_nodes_until_its_ranks_have_saved`, in `jobs.AnMpiJob` and `jobs.ANamedMpiRun`.

**Cost.** An interrupted machine may take a second longer to leave.
