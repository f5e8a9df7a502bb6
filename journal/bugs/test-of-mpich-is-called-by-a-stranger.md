# Another test's node called MPICH's launcher, which died

**How it showed.** In rounds of the tests under load, `mpich.Differential.random_calls_on_a_torus_match_the_host` failed once, in its run without the drop-in. `mpiexec` said "cannot find proxy with ID 1684632167".

**Cause.** That number is the bytes `grid`, with which a Gridcast greeting begins. So some other job's process had called the port that the kernel gave to `mpiexec`, as a node keeps calling a dead neighbour's.

**Fix.** The tests that run from Python keep that launcher to ports from 61000, which Linux does not give out by default. Each begins at a random one: of 200 launchers that began at the same, 9 failed inside MPICH.

**Test.** `mpich.Harness.the_launchers_port_is_none_that_a_dead_node_may_have_had` fails without the fix.

**Cost.** None. No test's limits, timing or workload changed.
