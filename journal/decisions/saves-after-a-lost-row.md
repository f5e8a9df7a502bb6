# Saves after a lost row

**The problem.** In `workloads/lost-row.toml`, a save takes 2.06 s until a row is lost, and took 49 s from then on. The aim was 2.6 s, with no checkpoint less safe. **That aim is missed: it takes about 35 s.** [A later design](keeping-needed-nodes.md) is as fast as that, but less safe.

A torus without a row is a cylinder. A second lost row cuts it in two, and the smaller piece is left out and forgets its checkpoints. So partners lie [across the middle](../bugs/a-lost-row-cuts-off-its-copies.md).

**No choice of partners can do much better.** Either half of the 32 rows may be the one that goes on, so each must hold all ranks' states. Nearly 16 rows' images thus cross the middle each way, over 32 links: 15 to 16 times one link's 2.05 s.
Parity does not help, since it does not shrink what one half must know. We counted the present partners: they put just 16 images on each of those links.

## What was measured

Simulated seconds at full size, with 256 MB a node: a save, and in brackets the time spent going back, which includes one timestep. Simulations repeat exactly, so each ran once.

| grid and spares | before | now | near partners, unsafe |
| --- | --- | --- | --- |
| 17x16, a row | 17.3 (25.7) | 17.3 (25.7) | 2.06 (8.4) |
| 17x17, a row and a column | 21.2 (29.7) | **17.3** (25.6) | 2.06 (8.4) |
| 18x17, a column | 31.2 (39.8) | 31.2 (39.8) | 21.5 |
| 33x32, a row: `lost-row.toml` | 49 (57.3) | **about 35** (43.6) | 2.08 (8.3) |

**Built: a lost row goes to the spare row.** With both kinds of spare, its ranks had taken the nearer column. Timesteps on 17x17 then took 5.54 s, and now 5.25. Single deaths use the column, so that the row stays whole.
A row whose nodes leave in several maps, with half or fewer in each, still goes to the column. `check-model holders 7 4 0` has the rule, in 2.4 million states, and needs a search 510,000 deep, which is more than that tool allows. CI runs six nodes, and the two planted bugs on seven.

**Built: two packets in a window.** The links allow 32.8 s on 33x32, and yet it took 49. The 31 trades that cross one relay [share its room](../bugs/a-busy-relay-drops-data.md), which left each a window of 169 kB, and a packet was as long as that.
So the middle links stood idle while packets were on their other hops. Packets are now half as long there, which doubles their number in such a save. The smaller grids above, and `exchanges.toml` on 12x12, take what they took.
We first suspected the partners, the four ranks of a node, and the search for routes. All were wrong: a narrow grid or a small state has shorter packets anyway, and so hid it.

| packets in a window: seconds for the copies | one | two | three |
| --- | --- | --- | --- |
| 33x32 with 256 MB, where the links allow 32.8 | 49 | 35.7 | not run |
| 65x4 with 32 MB, where they allow 8.2; it had 1.3 packets | 11.3 | 9.0 | 8.4 |

Those are the times of going back, less the computing and the fetch. Three would shorten the packets of many more exchanges, which costs real nodes CPU. The first table's run of `lost-row.toml` was ended before its next save, so its 35 s are the same copies' in the restore. It had packets 2 bytes longer than the final ones, which was 0.4 s faster here.
On real processes, 7x5 with both kinds of spare and four ranks a node at scale 50 gave its lost row to the spare row, and then saved in 7.2 s where its links allow 6.1, once, on a full machine. 33x32 was not run on real processes.

**Tried, and not kept: near partners.** They ignore what a loss would cut off: `Overlap` counts no such loss, and there are no second partners (the commit "Try partners that ignore what a loss cuts off"). `engine.ALostRowOrColumn.*` takes each row and column from tori of 4x4 to 7x6, with each kind of spare,
and plays every further node, row and column, at once and in any order. Today's partners outlive all of those. With near partners, some further fault takes a state in 273 of those 337 jobs.

## What the 2.6 s would need

None of these was built, and their figures are calculated.

| design | a save | why it is not yet as safe, and what it needs |
| --- | --- | --- |
| Near partners, and nodes that are only cut off keep their images | 2.06 s | A job that loses a second row must wait for a repair anyway, so this is the one to build. But with spares, a process that is left out must end. Its images have to outlive it, as in memory that the launcher holds, and the launcher must outlast `isolation-timeout`. They need their save's number, and the draft too, since the cut may fall in a commit. Takeover must give each such node the ranks that it had, and no restore may say `state_lost` while one may still return. That changes `holders.pml` and `checkpoints.pml`. |
| Near partners in jobs with disks | 2.06 s | The disks have an older checkpoint, or none yet, so a save that was confirmed would be lost. And the workload has no disks. |
| Near partners, and a far copy in the background | 2.6 s | The middle links need 33 s for it, and a save of 2.6 s has room for a sixteenth at best. So the far checkpoint is 16 to 32 saves old. A rank would keep it and the next, both its own and another's: nine states, which is over a node's 2 GB. |
| A [standby machine](../../docs/cluster.md#standby-machines) | 2.06 s | It exists. It closes the torus again, so only the saves until then are slow. |

## Too few spares

A launcher warns at the start if the other machines have fewer nodes than the job has homes. That is so on 32x33 with a spare column and a row on each machine, by one node.
