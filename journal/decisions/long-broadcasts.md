# Long broadcasts

## The problem

The broadcast is 43% of the timestep's bound. A pipeline pays its depth in packets, and small packets
cost CPU: at 32 kB and scale 10, each step of depth is 0.13% of the broadcast.

Figures are ratios to the bound for 25.6 MB on a 32x32 torus at 12.5 MB/s. They come from the real
router and executor on a virtual clock. "Late" adds an exponential delay to every wake-up, with a mean
of 0.3 ms, and makes one in 500 fifteen times as long.

## The designs

| design | on time | late | packets | into a row |
| --- | --- | --- | --- | --- |
| `scatter-collect` | 2.04 | 2.06 | 0.87 M | |
| `fences` | 1.081 | 1.184 | 0.92 M | 16 n |
| overlapped, with two lanes a node (each ring cut at its seam) | 1.096 | 1.175 | 0.83 M | n |
| overlapped, with a lane for each column's share | 1.085 | 1.156 | 0.84 M | n |
| **the same, with columns forked north and south** | **1.068** | **1.110** | 0.84 M | up to 2 n |
| forked, and rows circulating both ways too | 1.082 | 1.100 | 0.84 M | up to 2 n |

Every port is full, so a fork must be paid for. Row 0 pays by leaving the share of the root's column
out of its ring. It gets that share from the idle ends of the other columns, over the links that
the fork leaves free. The way back doubles what crosses between rows, which at full size is what
crosses between machines. So columns fork only where that saves over 1.4% of the time: at scale 10,
and not at full size.

A lane for each share does not scale. On 128x128, the windows of 128 lanes held packets to 62 kB and
took a credit for each, and the simulation was still in its first broadcast after eight minutes. Shares
now go in as many bands as have room for full windows. At full size on 32x32, credits fell from 1.23
to 0.50 million, and the time rose from 1.027 to 1.030.

Fences stays for what overlapped cannot do. It borrows no link, so it serves with emulation off.

## Wrong guesses

- Rows in both directions cut the depth from 48 to 33, so I expected another 2%. There was none on
  time: packets from the two sides meet at every port, and each hop costs nearly two packet times.
  It would also use up the links that detours need.
- I expected dealing against the ring's direction, or in a scattered order, to be smoothest. With
  the ring was best: 1.072, against 1.087 and 1.094.
- Fences first took 1.107. The last column served its wrap link before the next node down, which
  added one packet time in every row. Swapping the two gave 1.076 with the same packets.

## The foil

On `one-broadcast.toml` at scale 10, simulated: `naive` took 57.8 times the bound, `tree` 10.0,
`scatter-collect` 2.28, `fences` 1.30 and overlapped 1.25. So `naive` is 5.8 times `tree`, which is the
"5 to 10 times" that users expect, and 46 times the best. Its rounds put 1, 2, 4, 8 and 16 flows on a
link, along the row and again down the columns: 62 n/B.

With 25 packets to the message, the links counted only 15 flows. The queue at the busiest link grows
by just one packet in sixteen, so some sender was always absent from it. With 100 packets they
counted 16, and the time rose to 60.4. `naive` now sends 128, and takes 60.9, or 6.1 times `tree`.
