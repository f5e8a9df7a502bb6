# One table says which node holds each rank

**The problem.** A rank's node was `rank / ranks_per_node`, written out in 36 files, and a process found its node from its rank. No rank could ever move.

**What was chosen.**

- `Holders`, in the map, has the spares and the moves, by node. A node's ranks always move together. Copies share one table, and without spares it is a null pointer, so a map grew by 16 bytes.
- `RankTable` adds the ranks of a node to that, and has all the arithmetic. A rank's home takes a binary search among the spares, and needs no array by rank.
- A process is a `ProcessId`: a node and a slot. Launchers number processes, and only without spares is that number the rank.

| not taken | why |
| --- | --- |
| An array of holders by rank | 64 kB a map for 4,096 nodes of 4 ranks. Planners copy maps freely, and a simulator holds several for each node. |
| `ranks_per_node` inside the map | Maps are made in hundreds of places that know nothing of ranks. Each would hold a table that looks right, and is wrong. |
| Spares beside the map | Inside it they travel like dead nodes, through the launcher, workloads, the simulator and the planner, with no further plumbing. |

The MPI drop-in keeps its own division, in three files. It sees only the public interface, and MPI fixes its ranks.

**It changed no packet.** `HASH_PACKETS=1 fault-schedules FIRST 100` gave the same output as on `82ee616`, from the seeds 1, 1,000,000,001, 2,000,000,001, 3,000,000,001, 5,000,000,001 and 9,000,000,001:
600 schedules of six families, and 42,632,008 packets. Seed 3,000,000,052 fails alike on both: while faults recur and a member keeps pausing, a node waits 50 s for an outcome.
