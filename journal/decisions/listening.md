# How spares hear results

**The problem.** [A replay](replay.md) needs every idle spare to hold each broadcast and each sum, and that may add under 2% to the main job's timestep.
But every member's port is already full, and no bit of a sum may change.

## The choice

**One step after any algorithm** (`src/plan/taps.hpp`). A listener follows one member's lanes, and that member's heaviest stream goes by way of it. So every algorithm has them, and only one is tuned for them.
A broadcast or an allgather is also planned with the listeners as plain members, and the faster plan is kept. In the engine, each listener is a leaf of both trees, so `Commit` did not change.
Calls that have no shared result, such as a scatter or an exchange, never reach a spare. So no census does either.

These figures are simulated, of one run, with 1,024 holders. The timestep is that of `workloads/replay.toml` without its save, in seconds.

| | a column, full size | a row, full size | a column, scale 50 | a row, scale 50 |
| --- | --- | --- | --- | --- |
| No listeners | 4.83 | 4.83 | 5.14 | 5.12 |
| The stream goes by way of them | 4.88 | 4.90 | 5.43 | 5.18 |
| And a host sends its own total only once | 4.86 | 4.88 | 5.26 | 5.13 |
| And a sum of one round takes turns (below), with digests and four ranks a node | **4.86** | **4.88** | **5.17** | **5.14** |

With `forwarding = port` at full size, the third row's design took 4.79 s to 4.81 with a column, and to 4.83 with a row.

On real processes I timed only 8x9, with four ranks a node at scale 50, on a busy machine. Three runs of three timesteps took turns with three that had no checkpoints.
Without their saves, timesteps took 4.89 to 5.13 s against 4.85 to 4.88. The medians, 4.94 and 4.87, differ by 1.4%.

## The sum of one round

At scale 50 the sum has one round, and a stop of one packet (8 ms) in each ring cost it 200 ms. I first blamed the extra bytes, and then the order at the ports out. A trace showed the cause.
The rows' totals fill the ports *in* of a column that is slightly late, and each further row makes it later. Pairs of spares in a row happened to delay their ring by a whole period, and so cost nothing.

| the sum alone on 32x33, in seconds | quiet | `--late 2ms` |
| --- | --- | --- |
| No listeners | 2.10 | 2.50 |
| Listeners | 2.31 | 2.40 |
| Columns first at each port | 2.33 | |
| A ring's window of one piece | 2.18 | 2.80 without listeners, and 9.1 at 8 ms against 3.0 |
| A lane for each share of the totals; and with priorities | 2.41; 2.34 | 2.51; 2.43 |
| Sums cut through the spare's router, and hand its link over to the totals | 2.27 | 2.48 |
| No total goes along a row until its column has passed it all | 2.27 | |
| **Those two together** | **2.13** | **2.41** |

So the quiet simulator's 2.10 needs all nodes exactly in step. The last design also takes the sum without listeners from 2.50 to 2.40 under that lateness. I left it off there, since I had not timed it on real processes.

## Not taken

- **A neighbour sends the whole result again.** By calculation it doubles the broadcast. It is kept for short calls, and for hosts whose ports have room.
- **Only some spares listen.** One listener cost the sum of one round half of what 32 did, and a long call waits for its fullest port however few are full. A takeover in the rank's own row is also far cheaper.
- **A call goes on when a spare comes.** I built and modelled that. Its test then showed that a joiner is admitted between calls, unless it has waited 5 s, so it gained nearly nothing.

## What went wrong

A verdict first asked the listeners even about an inquest, in which they have no part. One of 300 schedules then gave `mismatch` on one rank and `membership_changed` on another.

## What is still slow

- **After a takeover** the grid has a hole, so the broadcast's listeners are no longer members of a whole torus. With a spare column it takes 2.18 s against 2.12, and at scale 50 it takes 2.54 against 2.35.
  Each host sends one share more. That share is the same in every row, so the spares could pass it down their column instead.
- **A reduce-scatter** is gathered to one member for the listeners afterwards, which by calculation at least doubles it. To send each block to its keeper would cost far less.
- **A sum whose bytes leave each node by several links**, as with four ports or along packed trees, has no one stream to divert. On 16x17 without routers, a sum of 32 MB put 1.5 times the bytes on the fullest port, and a reduce 1.6 times.
- A spare that dies makes the open call begin again, since that call's bytes were passing through it.
