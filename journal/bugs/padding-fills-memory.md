# Padding filled leaders' memory, and held up every call

**How it showed.** With emulation off, seven leaders peaked over the 48 MiB that the check of promises allows beyond a program's buffers, at up to 61. In one job every call stood still for 11 s
with no fault, and a port was then found slow ([the verdicts](../measurements/promise-verdicts.md#every-failure-that-it-saw)).

**Who found it.** An independent check of the promises. A developer traced it.

**Cause.** The test of a port (`membership/port_load.hpp`) doubles its padding until every link holds it up, and no credit bounds that. The first jobs' records are lost. But the same check, with 6x6 nodes on
links of 1 Gbit/s that keep slowing, broke the allowance again, at 53 MiB, with up to 33 MB of padding on one link. Trains round a link were at most 7 MB, and a link's 32 copies were not needed to explain it.

1. A sender's packets share their zeros, but encryption made a copy of each. A neighbour kept the bytes of all that it had yet to send back.
2. A link drops what is not numbered once it holds 2,048 such packets, which is 32 MiB of padding. So the ping behind a longer round was lost. After 3 s that counts as padding that the port has held up.
3. Only that loss ended the doubling on links that always keep up.
4. A node that sends a neighbour's padding back has a backlog, and so began a test of its own. Tests spread: up to 11 of 36 nodes began a round in each second, and a call waited for padding at hop after hop.

**Fix.**

1. Padding that arrives shares one block of zeros. On TCP it is encrypted only when the socket has room, and what follows it waits in order.
2. Padding is counted apart from pings and hellos.
3. A round has at most 128 MiB for a link. If a link keeps up with that, the port has room.
4. The backlog of a link that holds padding begins no test, unless another link holds some too. Ignoring all such links named fewer slow ports: 136 in 300 schedules, against 141, and 144 before.

Three of the check's jobs, each run once on a crowded host:

| | most MiB beyond the buffers | longest time with no outcome, in s |
| --- | --- | --- |
| before | 53, 21, 38 | 6.3, 9.6, 19.5 |
| with the first two fixes | 12, 18, 14 | 10.8, 1.8, 12.0 |
| with the fourth too | 14, 11, 10 | 3.1, 2.7, 4.2 |
| with no tests of ports at all | 10, 13, 8 | 1.4, 1.0, 1.1 |

With all four, those three jobs and three more held at most 13 MiB, and waited at most 3.3 s.

**Tests.** `Connections.HoldPaddingInLittleMemoryAndInItsPlace`, `Links.KeepThePingBehindAPortsPadding`, `PortPadding.StopsGrowingThoughTheLinksKeepUp` and `PortPadding.DoesNotSpreadFromOneNeighboursTest`.
Each fails without its fix.

**Cost.** A slow port is named a little less often, and not at all while a link of it still carries 128 MiB each way in 0.4 s. The bytes of padding are compared with zeros as they arrive.

Tests still cost calls seconds, since a port can only be measured by filling it. Where all nodes share one full network, each has a backlog of its own, and all test at once: a timestep
of 3 s took 7, and ignoring padded links did not change that.

An independent tester saw no breach in nine of the check's jobs whose links and ports kept slowing, eight of them with emulation off. A port that fell from an unlimited rate to 100 Mbit/s was named in three runs of three, as it was
before the fix. A healthy one was blamed too in none of them, against two. The test of heartbeats to a stopped neighbour was only rearranged. Whether any round reached 128 MiB was not measured.
