# An emulated link that crawled held up the recovery that was to go round it

## How it showed

An independent check slowed one link to a millionth of its rate and killed a node. The simulated job stalled for 245 s. The kill is
not needed: with only the link, a sum on 4x4 took 108 s at 1e-5 of the rate, and had not ended after 200 s at 1e-6.

## Cause

1. A node answers a survey only once its emulated links are quiet. It waited for packets that the recovery had already dropped,
   and each heartbeat put their end off further.
2. The control lane had no bound. Heartbeats and pings came faster than the link could carry them, but some always arrived, so it
   stayed up, with the recovery's waves behind them. With the first cause mended, that still took 87 s beside a cut.

## Fix

Dropped data is broken off after a second. A slowed link that needs over 20 ms for a bare header holds a second's worth of control
packets, and loses the rest, as a real queue would. It is then cut like any link that loses nearly all. Both are in
`fabric/link_queue.cpp`. Those sums now end within 3 s, at ten shares from 1e-4 to 1e-8.

Two things were left. Where such a link is the only way, and carries under about 400 bytes a second, no sum ended in 200 s.
And with emulation off, a link at 1e-4 was not noticed, and three sums of 1 MB took 142 s over it.

## Test

`CrawlingLink` in `tests/faults/crawling_link_test.cpp`. Its cases are among those that stalled.

The second that was left has [been fixed since](real-link-that-crawls-goes-unnoticed.md).
The first has [a file of its own](heartbeats-fill-a-crawling-link.md).

## Cost

None seen. Only emulated links are affected.
