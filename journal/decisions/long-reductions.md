# Long reductions

Figures are ratios to the bound for 12.8 MB on a 32x32 torus at 12.5 MB/s, from the real router and
executor on a virtual clock. "Late" is as in [long-broadcasts.md](long-broadcasts.md).

## Allreduce

The textbook form has four phases in turn. Its two column phases are short, but at full size they
would push 256 MB into each machine in 62 ms, and a machine takes about 240 MB/s. Splitting the vector
into segments spreads that out, and makes the columns' pieces tiny.

So rows run one loop, which reduce-scatters round r and collects round r - 3. Each column is a plain
pipeline of full packets, which sums its node's pieces and hands the totals back. That costs 2n/p
more than the bound: 0.1% on 32x32, 1.6% on 8x8 and 3.2% on 4x8. On grids smaller still, the cost model
turns to one ring.

| packets in flight on a link | lag, in rounds | columns | on time | late |
| --- | --- | --- | --- | --- |
| 2 | 2 | alternate north and south | 1.039 | 1.091 |
| 3 | 3 | alternate | 1.024 | 1.042 |
| **3** | **3** | **all south** | **1.017** | **1.025** |
| one ring of all nodes, 1 in flight | | | 1.026 | 5.27 |
| one ring of all nodes, 3 in flight | | | 1.016 | 1.536 |

I had alternated the columns to leave short detours around cuts. 8x8 showed the price, 1.092 against
1.022: a row's nodes served their columns at different moments, and the ring stalled for each.
With all columns alike, ten random cuts still cost nothing (1.017, three placements).

A 146x7 torus took 2.29, since rows of 7 cannot hide columns of 146. Turned on its side, it takes 1.02.
On 128x128 at full size, one-way columns were 254 packets deep and took 1.131. Columns longer than 48
now work from both ends, and it takes 1.001.

On a mesh, rows pass data both ways and borrow nothing. There is no cycle to stall, and more lag only
hurts: 1.094 with one packet a piece and a lag of 2, against 1.162 with three and 4.

## Reduce

I expected fences run backward to cost what they cost forward, about 1.15. They took **1.63**. A leaf
always has bytes ready, so every port was busy with early ones, and the packet that the root was
waiting for queued at each of 64 hops.

| cure | on time |
| --- | --- |
| windows of 2 packets, not 8 | 1.26, and 1.40 late |
| the receiving port serves senders in turn, as the design says it should | 1.43 |
| and both trees in one lane, off the rails | 1.28 |
| and on the rails too, with the leaf 21 rounds ahead | 1.14, but 1.73 late |
| and 32 rounds ahead | 1.17, and 1.42 late |
| 64 rounds ahead | 1.33, and 1.39 late |

A fixed lead also failed on thin tori (1.59 on 7x146), and I could not prove it free of deadlock.
Now a node leads its parent by the same lead, under two rounds, in every tree, which any window can hold.

What is left is depth, and fences leave half of all links idle. `quartered-fences` runs fences in
each quarter of the torus and joins the quarters over those links: 36 deep instead of 64.

| | on time | 0.1 ms late | 0.3 ms late |
| --- | --- | --- | --- |
| `fences` | 1.176 | 1.192 | 1.355 |
| quartered, leading by 1 round a hop | 1.095 | 1.131 | 1.551 |
| quartered, by 1.5 | 1.125 | 1.141 | 1.278 |
| quartered, by 2 | 1.159 | 1.167 | 1.254 |
| in six or nine tiles | 1.63 | | |

Real processes settled the lead at 1.75 ([packet-size.md](packet-size.md)).
More tiles ran out of idle links and relayed. The same quarters did nothing for a broadcast (1.110
against 1.081). Overlapped scatter/collect has no mirror image: its deal would become 31 senders on
one link. So reduce stays the farthest from its bound.

`forked-chains` has since replaced `quartered-fences`: see [shallow-trees.md](shallow-trees.md).
