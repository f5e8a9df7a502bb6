# A reordered graph ended a job on several machines

An independent check of MPI programs found it under `--mpi openmpi`: `MPI_Dist_graph_create` with `reorder` ended a job on four machines.

**Cause.** Open MPI's `topo treematch` renumbers ranks by their machines, and each PMIx server calls all other machines one.

**Fix.** The launcher turns that component off. Telling it the true machines lost, since they would then decide the ranks, and so a run's bits.

**Test.** `provider.SideRoads.a_graph_may_be_reordered_on_several_machines`.
