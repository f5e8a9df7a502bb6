# The test of a node on two machines hung inside MPICH

**How it showed.** `mpich.Start.the_host_runs_everything_if_a_nodes_ranks_are_on_two_machines` ran past its 300 s, in one of the
rounds of all real-time tests on a crowded host.

**Cause.** The test gives one rank another boot id. UCX reads that too, and took to TCP, over which
[MPICH 4.0 can hang in `MPI_Finalize`](mpich-hangs-in-finalize.md) once the program has sent a message. At a load of several hundred the
test's job hung there in 13 of 40 runs with the drop-in, and in 19 of 40 without it. So the test was wrong, and not the drop-in.

**Fix.** The rank's boot id is now the real one with a word added. Gridcast compares all of it, and UCX only the digits. The job, its limit and
what the test demands are unchanged.

**Test.** The same one. Under a like load, none of 40 runs with the drop-in hung, and none of 40 without.

**Cost.** None.
