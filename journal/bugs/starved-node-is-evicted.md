# A node that was starved of CPU was evicted

**How it showed.** An independent check ran twelve ranks under AddressSanitizer on one core, with dozens of busy loops, and had three evictions. No fault explained them.
The same job was run again later, and evicted a node in two runs of four. Three more began late on a crowded host, and were stopped early.
In one of them the leader's program thread was always ready to run for the 4.8 s before the eviction, and got 64 ms of CPU.

**Cause.** A node said hello only between advances, and one advance may move 2 MiB. The job was run three more times under `perf`, and two runs evicted a node.
One of those nodes was traced. It was silent for 3.3 s, and all 27 samples of that time, or 54 ms of CPU, lay in reading, adding and writing the vectors of its two ranks.
It had the core over a dozen times meanwhile, so it could have spoken. A new map's trees for many communicators are made in one advance too.

**Fix.** Each loop of an advance that grows with the job calls `Host::keep_in_touch()`: for each packet, command, step of a plan and communicator. If no advance has
been completed for two heartbeats, the driver sends empty padding on each link. A neighbour already took any bytes as a sign of life, and waited for its acknowledgements meanwhile.
A node that is stopped or stuck sends none, and is evicted as before.

The longest pieces of work that are left whole are one packet, one communicator's trees, and the coding of one recovery report.

**Test.** `jobs.ScarceCpu.a_node_stays_whose_work_takes_twice_the_timeout_in_one_go`, whose node is evicted without the fix. The first job then ran four times with one map each,
and no link was without a hello or padding for 1.2 s. An independent check read the change for races and ran the test under ASan, and found nothing.

**Cost.** A reading of the clock for each packet and step. No format changed.
