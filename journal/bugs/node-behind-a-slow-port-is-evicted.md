# A node behind a very slow port was evicted

**How it showed.** In the simulator, a port at 1% of 100 Mbit/s lost its links again and again, and its node was left out. The port lost nothing and never stopped.

**Cause.** Four things, each seen in the simulator.

1. One neighbour's window filled the port's queue for over 3 s, so the other links seemed silent.
2. Pings went over and round every waiting link at each tick, however many were unanswered, and the neighbours' tests added padding every 5 s. That alone was more than such a port carries.
3. Waiting packets were taken for stalls, and their connections were replaced ([as beside any slow port](slow-port-gets-healthy-ones-blamed.md)).
4. A missing acknowledgement was excused only by a hello that was said just after a packet had come. Behind a queue, those arrived over 3 s apart.

**Fix.** Time does not count as a link's silence while bytes come and the hellos of all links are late, and the node's hellos then do not say that it hears nothing. Pings that have
waited a quarter of a second are spaced out, up to a second apart. A link gets no more padding while its last is 0.3 s overdue. A hello that has itself waited in a queue excuses a missing acknowledgement.

**Test.** The crawling cases of `tests/faults/slow_ports_test.cpp`. Of 128 simulated jobs with a port or link at 0.01 to 1%, 45 had dropped a link, and 15 still do. None of those with a port of over 40 kB/s does.

An independent check found a bug in the fix. Only links that were up had to have late hellos, so the hellos of one that worked only inward passed for a jam.
A node that was cut off then waited for ever, and never got `isolated`. All links now count (`AJammedPort.IsNoExcuse...`).

**Under 40 kB/s** three more causes showed, and were fixed later.

5. Only whole packets counted as heard, and one took seconds. Both drivers now report what has come of the next packet (`Wire::bytes_arriving`).
6. Hellos and pings round the links were then more than a port of 2.5 kB/s carries, so eight jobs never ended. A link whose bytes have waited a second gets one hello a second, and no pings that go round another.
7. While such a port sends one long packet, its other links hear nothing at all. The neighbour that gets the packet now tells the others so, by ways that avoid the node.

Of 60 simulated jobs with a port at 2.5 to 40 kB/s, 25 had left the node out, 27 had dropped a link and 2 had hung. Then none left it out or hung, and one dropped a link for a while, at 2.5 kB/s inward
with `bandwidth` ten times too high. The tests are `jobs.SlowPorts.a_node_whose_port_sends_a_few_kilobytes_a_second_stays` and
`TcpConnection.CountsTheBytesOfAFrameThatItSleepsThrough`.

**Still open on real TCP.** With `tools/slow-host` and a card at 10 kB/s, inward, outward or both, the node lost its links within 3.4 s in three jobs of three, and was left out. Test: `jobs.SlowPorts.a_node_behind_such_a_port_stays_over_real_tcp`.

A developer traced that, with a card that lets through only 2 kB at once. What the job had in flight is then a queue of many seconds, and TCP's acknowledgements wait in it.

- Behind a card that is slow inward, the node's own TCP gets no acknowledgements, and soon sends nothing new. No hello reaches a neighbour, though the way out is free. The simulator has no such window.
- The kernel ends a connection whose bytes go unacknowledged for 3.2 s (`TCP_USER_TIMEOUT`), and a call for another times out in the same queue.
- TCP is told to send again at least once a second, which lengthens the queue.

**A fix was tried, and failed.** Each line is three jobs at 10 kB/s, slow inward, outward and both ways, and gives the seconds until a link fell.

| | inward | outward | both |
| --- | --- | --- | --- |
| as it is | 3 | 10 | not run |
| without the kernel's timeout | 3 | 18 | 7 |
| and any segment on a backed-up link is a sign of life, which the other neighbours are told | 18 | 27 | 18 |
| and TCP backs off as usual | 40 | none in 55 | none in 55 |

None was kept. Even the last loses links, and it gives up what lets a healed partition carry on at once. A stopped node's kernel sends segments too. A fix seems to need signs of life that
do not go by TCP. The test's own card is worse still: it lets 16 kB through at once, at 5 kB/s, so it can be wholly silent for 3.2 s. It must be smoothed before it can show a fix.
To count [calls beside a stalled link](a-lossy-only-link-evicts-its-node.md) as signs of life did not mend that test either, in two runs of two.

An independent check traced the simulated job that still dropped a link. A link that is backed up gets one hello a second, so the neighbour kept saying that it heard nothing, and such hellos excused no missing acknowledgement.
On such a link they now do (`APortThatTakesInAFewKilobytes.KeepsItsLinks`). A neighbour that really hears nothing ends the session itself.
None of 120 such jobs then dropped a link.

It also cut a link, one way or both, beside a port of 2.5 to 40 kB/s in 30 simulated jobs. The cut was always noticed, after 1.4 to 50 s. Two jobs lost the node, and one more dropped a healthy link. In the two, the port
spent over 3 s on bytes that the cut then lost, so that nothing at all arrived. That is silence, and so is a link of 300 B/s that takes 5 s for one TCP segment: two corner nodes were lost that had no other link left.

**Cost.** While a node's port is jammed, a neighbour's real silence is noticed later by that long. If pings round a link are lost, the next can be a quarter of the wait later. The later fixes add a probe (`NodeIsStillSending`), two fields of a pong and a value of a hello. A cut beside a link that crawls can be noticed as late as that link is busy.
