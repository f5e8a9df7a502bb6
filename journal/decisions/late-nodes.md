# Late nodes

## The problem

On 32 virtual machines, a row on each, the main job ran at 1.09 to 1.25 of its bound, and at 1.35 to 1.7
with one machine lost. Even lateness (`--late 1ms`) gave 1.065, and so explained little of it. Hosts stop
cores in bursts, paths between machines stall, and a machine takes in only 240 to 420 MB/s.

So the simulator now does those things too ([the options](../../docs/benchmark.md#simulated-noise)).
`benchmarks/late-nodes` runs six cases at full size, and `results/late/` has them before and after.
All figures here are simulated ratios to the bound, and the table has medians, with the worst in brackets.

| noise | timesteps | before | after | asked |
| --- | --- | --- | --- | --- |
| `--late 1ms`: torus | 3 | 1.064 | 1.045 | 1.06 |
| the same: mesh | 3 | 1.147 | 1.139 | 1.15 |
| the same: `damaged.toml` | 3 | 1.111 | 1.093 | 1.10 |
| *steal*: 64 cores stop for 20 ms, 5% of the time | 5 | 1.179 | 1.137 | |
| *machines*: as measured, with stalls of 50 ms on average | 9 | 1.209 (1.306) | 1.136 (1.179) | |
| the same with one row lost | 9 | 1.912 (2.051) | 1.212 (1.235) | 1.27 |

**Under *steal* the floor is about 1.11, not 1.05.** A stopped port makes up two packets and no more, and
each collective waits for its unluckiest core. Of 64, that one is stopped about 11 times in 2 s where the
mean is 5, which is 10% (by calculation). The sum is now within 0.03 of that. The broadcast adds its depth.

## The sum

A ring had three packets, or 3.5 ms, on each link. A node d places behind a stopped one can send d pieces,
so a 20 ms stop stalled most of the row, and the stops of its eight cores added up.

| packets in a piece | *steal* | *machines*, mean of 6 seeds | the same, columns from both ends | and staggered |
| --- | --- | --- | --- | --- |
| 3 of 145 kB | 1.219 | | | |
| 7 of 145 kB | 1.144 | | | |
| 2 of 250 kB | | | 1.125 | |
| 3 of 250 kB | | 1.110 | 1.102 | 1.094 |
| **4 of 250 kB** | 1.126 | 1.219 | 1.107 | **1.081** |
| 8 of 250 kB, in two lanes | 1.106 | | | |

(In these *machines* runs a stall stopped all of a machine's intake, and not one path.)

Long pieces mean few rounds, so the columns start later and must finish sooner. Pieces of 8 packets took
1.28 once intake was limited. **I first landed pieces of 4 with the old columns**, having tried only stalls of
30 ms. Longer ones, and the real machines, showed that to be worse than before. Each column is now opened at
a row of its own and summed from both ends: 31 hops and not 62, and half of the bytes each way on a path.

Separate lanes for the reduce-scatter and the collect gained nothing (1.126 under *steal*), and nor did
giving the columns priority.

## The broadcast

| change | late | *steal* | *machines* | |
| --- | --- | --- | --- | --- |
| before | 1.089 | 1.189 | | |
| A lane for each share | 1.085 | 1.181 | | kept |
| Columns have their own lane, with priority | 1.082 | 1.172 | | kept |
| Rings run both ways | 1.082 | 1.161 | | It leaves a cut no detour, and was slower at scale 10. |
| The share with farthest to go first | 1.084 | 1.172 | | |
| Dealing through row 0's ports, to borrow nothing | 1.082 | 1.189 | | 1.157 at scale 10, against 1.116. |
| No wait for `go` | 1.065 | 1.172 | 1.228 | kept |
| Odd columns run north | 1.060 | 1.172 | 1.184 | kept |
| Waves go round stalls, and delivering routes need no `go` | | | 1.168 | kept |

I expected deeper credit in the columns to matter most. Windows of 80 packets changed nothing (1.242 either way,
on five seeds): 8 packets are already 200 ms of a column's traffic. The cost is the one longest stall, since
the root cannot run ahead of the rows. Running half of the columns north halves what that stall holds up.

Packets of 70, 130 and 160 kB were no better than 100. At scale 10 (1.098 when late), smaller packets in the
last round gave 1.095, and other orders of dealing 1.11 to 1.12. That broadcast is bound by its depth.

**With whole rows lost**, the planner chose the snake, which sent 760 MB into one machine. Columns that
run both ways from the root's row send 256 MB, at the price of one share in 31 on some ports. There is no
way round a stall then, so each costs its whole length.

**Plans know which links cross machines by a convention, and not by a setting:** the launcher gives
machines whole rows where it can, and the favoured plans are light between rows. A setting would make a sum's bits
depend on where it runs.

## Borrowing without waiting

A plan that borrows waited for every member's call and the answer: 35 ms when late, and 84 between machines.
The danger is two different calls on one link. While the world is the only communicator, a router now holds
back all data but that of its own node's call, so the plan can start at once.

What a late caller's router holds must be bounded. A limit of 8 MB on all that is sent before `go` was simple,
but stalls delay `go` beyond that. Now only routes that have not delivered count. A collective that goes on
after a new map still waits, and so does any on a grid that has been split.

## Commit waves

Eight crossings of the grid lay on a timestep's path, at 17 ms each when late.

- Two went with the wait for `go`.
- Word that a gather's root holds the result went to the far side of the torus and back, before the count could
  begin. The two trees now swap parts when that is shorter. What a prepared node knows is unchanged, so the
  Spin model is too.
- In a long collective, what goes down a tree goes to every neighbour. It crosses in 10 ms, and goes round a
  stalled path. Sending only along shortest paths left scatter and gather at 1.35 under *machines*, against 1.28.

Counts up a tree still wait for any stalled path.

## Scatter, gather and the snake

Windows of 32 packets, not 8, took scatter and gather from 1.35 to 1.29 under *machines* (20 seeds). A lane for
each of the gather root's children gained nothing. At scale 10 a scatter's packet held ten blocks, so the last
ones had far to go. With four at most it is back under 0.53 s.

In the snake's broadcast, priorities only did harm: 1.16 for jumps first and 1.35 for the farthest first, against 1.11
on `damaged.toml`. In its sum, sums before totals at a quicker pace took that map from 1.084 to 1.077, and the mesh from 1.098 to 1.101.

## What it costs

Memory. With pauses on 4x8 at full size, the largest node held 39 MB beyond its buffers before, and 44 MB after, of the 64
allowed. That includes other changes made at the same time.
