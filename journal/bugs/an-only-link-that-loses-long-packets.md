# An only link that loses its long packets was given up late or never

**How it showed.** An independent check had such a link hold a job up for 21 s. A developer who looked for that in the simulator found that it can also be for good, depending on the longest packet that passes.
With a way round, the simulated job goes on in both cases. A TCP connection that stalls at its first long packet is another matter: that link is silent, and the node behind it is left out after 3 s.

**Cause.** If the link passes only hellos, its packets go unacknowledged. It falls after one, two and four timeouts, since the neighbour is still heard, and is then barred.
The doubling is what keeps [a link that flaps](a-node-whose-links-flap-is-evicted.md) or [crawls](heartbeats-fill-a-crawling-link.md) from costing a node its place.

If it passes everything but long data, it never fell. A link sends a lost data packet again without its bytes, and that is acknowledged. The bytes are then sent again from their source, and lost again.
The link is named as lossy and gets a lower share, but the surveys pass, and the map has no other.

**Fix, for long data.** The sending end follows one lost data packet by its source and label (`membership/lost_data_test.hpp`). If that very packet is lost on the link 16 times and for four timeouts,
or 10 s if that is more, while none as long is acknowledged whole, the link is at fault. A packet that only lost its acknowledgement does not come again, and a link that flaps or is merely lossy lets some through.
The end says so in its hellos, and both ends bar the link. One would not do, since the end that is then without a majority lifts its bar. The node behind it is left out after 12 s.

The bar outlasts maps, for ten times as long. Otherwise a node's two bad links could take turns. The first version lifted it when the node was left out. A node that rejoined at once then held
the job up for 12 s again and again, so now it waits for half of `start-timeout`. With `evict-silent` off nothing is barred, and calls wait as they do for a silent node.
No vote changes: to the agreement a barred link is down, which the model allows at any moment.

**Cost.** A hello has a new stance. A link that was barred and has healed is not used for up to 2 minutes, so its neighbour is left out if it loses its other links meanwhile, and may wait for a minute to come back.
While the fault lasts, a node that keeps rejoining holds the job up for 12 s in every 72. A link that keeps resetting could be blamed for a packet that a later link of its route loses every time.

**Still open.** A link that passes only hellos is still given up late, for which no fix has been tried. And a survey that finds no majority lifts any bar, so that a link which has healed can save the job. Where there is no majority
without the link, it is therefore barred and taken back for ever, and nobody is `isolated`. To keep the bar would lose the job to a fault of 12 s. A fix needs a test of the link with long padding while it is down, and was not tried.

**Test.** `jobs.SlowVerdicts.an_only_link_that_damages_all_data_is_given_up`, `two_such_links_*` and `the_job_gets_work_done_*` failed before. `a_link_that_damages_all_data_for_a_few_seconds_*` guards the wait.
`an_only_link_that_passes_only_hellos_*` and `two_halves_that_no_data_*` are expected to fail. All are simulated.

Before the fix, an independent tester dropped or damaged the long packets of such a link in 10 real jobs, and the node behind it was left out after 3 s in each.
At `07ed893` the simulated link that should pass only hellos passed a survey too, and was never given up. With the library of `e07fd12` that took 21 s. With the fix it takes 15 s.

Another independent tester had a proxy damage every long frame of real jobs. At `e07fd12` the job stood until the run ended. With the fix, the node behind an only link was left out after 12 to 15 s,
once after 27 s, and after up to 80 s where an end of the link kept pausing. Links that damaged up to 95% of the long frames, or all for 7 s, cost nobody its place, and no sum was wrong.
But two such links of one node could still take turns, since one was left out as flapping and was back after about 10 s, just before the other's verdict. That held 11 of 14 jobs up for 46 s or more.
That and the pauses have [a record of their own](links-that-damage-data-take-turns.md).
The changed test is stricter than it was. The real-time tests of damaged packets in `bench` and `runtime` passed in 20 and 30 runs.

**Since mended.** [A later design](../decisions/full-size-packets.md) closed what this entry leaves open.
