# An only link that loses its long packets is given up late or never (open)

**How it showed.** An independent check had such a link hold a job up for 21 s. A developer who looked for that in the simulator found that it can also be for good, depending on the longest packet that passes.
With a way round, the simulated job goes on in both cases. A TCP connection that stalls at its first long packet is another matter: that link is silent, and the node behind it is left out after 3 s.

**Cause.** If the link passes only hellos, its packets go unacknowledged. It falls after one, two and four timeouts, since the neighbour is still heard, and is then barred.
The doubling is what keeps [a link that flaps](bug-a-node-whose-links-flap-is-evicted.md) or [crawls](bug-heartbeats-fill-a-crawling-link.md) from costing a node its place.

If it passes everything but long data, it never falls. A link sends a lost data packet again without its bytes, and that is acknowledged. The bytes are then sent again from their source, and lost again.
The link is named as lossy and gets a lower share, but the surveys pass, and the map has no other.

**Fix.** None has been tried. The second would need a count of data that arrives whole, by length, and a bar that outlasts a map. If that misjudged a link that only flaps, it would evict a healthy node.

**Test.** `jobs.SlowVerdicts.an_only_link_that_*` are both expected to fail.

An independent tester dropped or damaged the long packets of such a link in 10 real jobs, and the node behind it was left out after 3 s in each.
At `07ed893` the simulated link that should pass only hellos passed a survey too, and was never given up. With the library of `e07fd12` that took 21 s.
