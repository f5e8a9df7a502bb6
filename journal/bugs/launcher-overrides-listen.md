# The launcher overrode `listen` in a variable or the settings file

**How it showed.** On an independent tester's machine, whose own name resolved to loopback, nodes listened on 0.0.0.0 despite `GRIDCAST_LISTEN` or the settings file.

**Cause.** The launcher's default for such a machine gave way only to a flag, and was then passed on as a variable.

**Fix.** It gives way to all three. So does the benchmark's test of whether a job stays on loopback, and may go without address randomization.

**Test.** `jobs.AMachineWhoseOwnNameIsLoopback.its_nodes_listen_where_a_variable_or_the_file_says`.

**What that brought.** Such a machine's nodes still called each other at its loopback name, where they no longer listened, so those links were cut. The flag had always done that. They now call the address in `listen`.
`and_call_each_other_there` fails without that.

**Cost.** None was seen.

An independent tester saw the nodes listen where the variable or the file said. With two such machines, the first fix alone kept a job from starting (6 of 6). Since the nodes call each other at that address, it has run 3 times of 3.
A second tester ran 11 jobs on two or three such machines, with `listen` as a flag, a variable or in a file, on one machine or on all, as `0.0.0.0` and `::`, and with a node killed. All ended with 0, and `gridcast status` reached every live node.
