# A pause in an all-to-all fills a relay's memory

**Found by** [calculation](../decisions/exchanges.md), and brought about by an independent check of the limits.

**How it showed.** One node of a ring of 32 paused in a long all-to-all. Another then held 117 to 152 MiB beyond its buffers, against 0 to 30 with no pause. A pause should cost no memory.

**Cause.** Each trade has a window from end to end, and a relay had no limit of its own.

**Options.**

| | |
| --- | --- |
| Divide the window by the trades that cross the fullest relay | 16,000 cross each node of 32x32, which leaves each about 1 kB. Not built. |
| Credit for each link | Routes form cycles, and data that waits for a lease shares the queues. So it needs a class of buffers for each hop and call, or it deadlocks. Not built. |
| **A full relay keeps only a packet's header** | Kept (`fabric/transit_account.hpp`). Readers already ask again for a packet that comes without its bytes, so there is no new message, nobody waits, and every route stays as planned. It serves every collective. |

**Gain and cost.** Simulated at 1 Gbit/s by `pause_in_an_all_to_all`, with a pause of 2 s. What is held includes the node's own windows, which were [cut afterwards](leader-keeps-its-rings-pages.md).

| | MiB held, before; after | ms for the call, before; after | MiB sent again |
| --- | --- | --- | --- |
| 1x32, blocks of 1 MB | 92; 25 | 4,052; 4,419 | 359 |
| 16x16 with routers, 100 kB | 58; 23 | 2,852; 2,966 | 731 |
| 32x32, 12 kB | 45; 19 | 3,584; 3,677 | 674 |

With no pause, four of five such calls sent nothing again. The fifth, with blocks of 4 MB on 8x8 with routers, sent 27 MiB again and took 0.06% longer. A header still takes about 200 bytes while it waits.

**Test.** The three tests of a pause in `jobs.LargeCalls`, and `ARelay.*`.
