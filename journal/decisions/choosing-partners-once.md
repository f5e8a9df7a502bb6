# Choosing partners quickly, and once

**The problem.** After each new map, every rank chose all ranks' partners for itself. A profile had put that at 137 ms on 65x64 after a lost row.
Nobody had timed a mesh after a takeover, which turned out to take **4 to 8 s**. We had suspected the newest part, the several second partners of a damaged mesh. Those took under 16 ms in the first run.

These are CPU milliseconds for partners and second partners together, with four ranks a node and a row on each machine, on one core of a busy Zen 5 machine.
Each is the median of three runs in turn.

| grid | before | now |
| --- | --- | --- |
| 64x65 torus; with 10 takeovers | 3.8; 6.1 | 2.4; 3.3 |
| 65x64 torus without a row | 153 | **26** |
| 64x65 mesh | 58 | 23 |
| The same with 3 takeovers; with 10 | 4,970; 7,130 | **51; 52** |

| change, each on top of the last | gain by itself |
| --- | --- |
| Losses as a bit mask for each node; a shift gives up once it is worse than the best; a search asks the free nodes first | The lost row: 106 ms to 29. The mesh with 10 dead: 6,170 to 3,180. |
| *Regions*: nodes that all losses treat alike. A search passes over a region that cannot suit, and looks at each other node once. | The mesh: 3,180 to 61. The lost row: nothing. |
| Both choices use one account of what each loss cuts off | About 10 ms on a mesh or after a lost row. |

The partners are those of before, in the cases above and in about 20,000 random small jobs with cuts, deaths, racks and disks, by a hash of all choices.

**Wrong guess: the cost lay in judging a pair.** The masks made that cheaper, and only halved the mesh's time. A search passed through about half of all nodes, and each of those asked all nodes again.

## Once for a node

The first rank to ask leaves its choice in the node's shared memory, under a 128-bit hash of all the inputs. The others wait for it, but for 250 ms at most, and then choose alone, so a stopped rank holds nobody up for longer.
By calculation, a node of four ranks spends a quarter of what it did on the choice. That was not timed on real processes. A rank still works out what losses cut off by itself, but only in a restore that finds a copy away from its partner, or needs stand-ins.

All ranks of a simulation share one table, unless `shares_plans` is off. On the target that is 64 kB in place of 16,384 times as much.

The simulator's other time goes to packets, with a flat profile ([as before](thousands-of-nodes.md)), so **the target still takes far over ten minutes**. It was not run again.
On 24x25, 5% went to reading the calls of a node's other three ranks. Listing those in the working set gained nothing: 18.9 s against 19.0, and 15.3 against 15.5, side by side.
The target's 16 timesteps take about 95 s each even with one rank a node. So ten minutes needs threads, or timesteps that are not simulated.

| not built | why |
| --- | --- |
| The node's planning thread chooses, and sends the result with the map | Partners also change with the damage that a save agrees on, which only ranks know. It would need a command and a reply inside each step. |
| Rank 0 chooses, and broadcasts | A further collective in each restore, to save milliseconds. |
