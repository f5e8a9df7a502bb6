# A slow port got a healthy port or link blamed

**How it showed.** Beside a real port at 30%, 5 of 96 jobs of `tools/slow-host` named a healthy port or link, so `SlowHost.WithOneNode...` failed now and then.
Of 225 simulated jobs whose port fell to 3 to 70% midway, inward, outward or both, 17 did.

**Cause.** Three tests each took an effect of the slow port for proof.

1. A neighbour's port failed its test if padding did not raise its intake over what it had been before. The job's own data had ebbed meanwhile.
2. A link was blamed if a train round it raised the ports' traffic, or outran it. At a full port that traffic rises and falls with the job's, and TCP (BBR here) gave one link
   a tenth of the port. In all 14 such findings that I logged, a port stayed under 40% of its rate.
3. A packet that waited its turn at the port counted as a stall of its connection, and six made the link lossy.

**Fix.**

1. A ping follows the padding on each link. A full port holds padding up on every link, and a slow neighbour on one, so a port fails only if no link keeps up. Padding doubles on
   the links that do, until none does or the port is near its rate. A port that sends at its rate is never suspected: without that, my first version blamed a broadcast's root in 17 of 32 jobs.
   The second test now follows the first by itself. It used to wait until the port was pressed again, often for longer than the first was remembered, which is why a crowded host named nothing.
2. A link is blamed only if the train brings both ports to 60% of their rate.
3. A stall needs two answers between which no byte crossed.

**Test.** `tests/faults/slow_ports_test.cpp`, for which a simulated port can now be slow in one direction, and `BackloggedLink.IsExcusedIfPortsStayFar...`.

| | before: named; something healthy blamed | after |
| --- | --- | --- |
| real jobs, slow both ways | 31; 3 of 32 | 112; 0 of 112 |
| real jobs, slow inward | 31; 2 of 32 | 112; 0 of 112 |
| real jobs, slow outward | 32; 0 of 32 | 112; 0 of 112 |
| simulated, slowed midway | 127; 17 of 225 | 147; 0 of 225 |

The real jobs ran 16 at a time, at a load of 20 to 500, with a version that still blamed a link if a train far outran it and pings were prompt. A simulated port at 40% then showed that to be unsound too.
Of the 112 that were slow outward, 2 named the port only after the second slow timestep, and 2 gave it 40%. One that was slow inward named it that late too.
With the final version `SlowHost.WithOneNode...` passed 100 times of 100, half of them five at a time on six crowded cores. The simulated jobs that name nothing are at 70%, or end within seconds.

An independent check found that the 60% rule hid slow links beside slow ports. Of about 95 simulated jobs with both, 47 had found the link and 10 still did, and
some took over ten times as long. A link is now blamed there too if the train outruns it, trebles both ports' traffic, and no ping waited. Then 29 did
(`AFarSlowerLink.IsFound...`), and 800 jobs with only a slow port had the same three false findings with that rule as without.

**What that fix brought.** The other slow links beside slow ports were not found. And with delays of up to 120 ms, healthy ports were blamed in 44 of 400
simulated jobs (21 before). Padding counted as held up if it was not back within a heartbeat, which measured the round trip and not the port.

**The second fix** replaces the first's rules 1 and 2.

- Padding is timed between a ping before it and one behind, and doubles until the port has room or every link has held it for 0.4 s (`port_load.hpp`). Two neighbours whose own
  ports had room must bear witness. A test against a `bandwidth` that it shows to be wrong does not count, and only 80% of a measured peak is asked of a port.
- Beside a slow port, a link is judged by the intervals in which pings round it waited in no queue. A rise of the ports counts only if the train could have made it, and the link must
  be slow again after the train, since a port may heal meanwhile.

| simulated jobs | before | after |
| --- | --- | --- |
| long round trips: something healthy blamed | 24 of 60 | 0 of 120 |
| a slow link beside a slow port: link found | 22 of 60 | 87 of 120 |
| the same: port named | 38 of 60 | 50 of 120 |
| a slow port: named | 52 of 60 | 94 of 120 |
| a slow link: found | 37 of 60 | 74 of 120 |

A port is not tested while one of its links is known to be slow, which is why fewer are named beside one. The tests are in `jobs.SlowPorts`. Every random schedule now complains of a
healthy link or port that is blamed or dropped, and one family slows a port midway. They found four of the rules above.

At a load of up to 1,100, 300 real jobs of `tools/slow-host` blamed nothing healthy. They named the port in 100 of 100 where it was slow both ways, in 100 of 100 inward, and in 97 of 100 outward, two of those after the
second slow timestep. The three misses were not traced.

An independent check traced real jobs, and found two ways to miss a port that is slow only outward.

- Its neighbours all wait for it, so it hears nothing for 0.3 s, and its test was given up as a stall. That ended three tests in about 20 real jobs, and a simulated port at 3% went unnamed for 337 s.
  Bytes that it sends now count too (`ASlowPort...outward_and_hearing_little`). Of 60 simulated ports at 2 to 10% outward, 57 are now named, from 32.
- The test's result is the intake, and the job may fill that meanwhile. A port that is only full inward, at its rate, holds padding up too, so such a test is not counted. That stayed open: 1 of 37 real jobs
  did not name the port within 15 s. So are ports at 48 to 60% under a wrong `bandwidth`, which were four of the five in 60 simulated jobs that the second fix no longer named, and a port beside a link
  that is known to be slow (`jobs.SlowPorts.a_slow_port_is_named_beside_its_slow_link`). No fix was tried for these, nor for a port under 80 kB/s, which counts as stalled since probes alone can move that much.
  A developer later gave the other three cases tests of their own (`tests/jobs/simulated/hidden_port.cpp`). Each port is named once what hides it is taken away.

Three of those four were mended later, and each test then passed by its own change alone.

| what hid the port | change |
| --- | --- |
| A link that is known to be slow | The other links carry the padding. In that test's job, the tests and the new map cost 2.9 s of 17.5. With only the link slow they cost nothing. |
| Under 80 kB/s | Bytes add up from beat to beat, so a stall is under 8 KiB in 0.3 s. A port under about 30 kB/s is still not named. |
| A wrong `bandwidth` | **Still open.** To hold a port to the whole measured peak, and not to 80% of it, named it. But with the first change, seed 7000000047 then blamed a healthy port, so the margin stays. |
| A full intake | Acknowledgements waited behind it, and then came in a lump of 1.4 times the port's rate, which passed for room. A beat now counts for that rate at most, and together with the busy beats before it. To time the padding by the neighbours' clocks did not help. |

The test of a full intake later failed when longer reports made the first map 12 µs later. It had passed by chance: with the fault up to 0.2 s later, and jitter of 0, 1 or 20 µs,
the port was named in 21 of 30 runs before that, and in 10 after. In the failing run, the second test began just as a lump of acknowledgements came, and the busy beats before it were not counted.
They now are, for up to 0.4 s. That names it in 18 of the 30, and 400 port schedules blamed nothing healthy. **The other 12 are open**, and were not traced. All have the fault 10 ms or more later.

With all four changes, 2,000 port schedules blamed nothing healthy. With the first three, nor did 150 healthy jobs with long round trips and a `bandwidth` ten times too high. The real campaigns of `tools/slow-host` were not repeated.

None of its 127 real jobs blamed anything healthy, and the 63 that were slow both ways named the port within 10 s, of the 16 s that `SlowHost` allows. 1,600 port schedules had no complaint.
They do complain of a port that is blamed without proof: 26 of 40 did, with that planted. A planted `kLongestRoundTrip` of 0.1 s had gone uncaught because it blames no port at all.
`process-faults` now makes the same complaints.

**A healthy link was blamed beside a faster port.** A developer found it with `tools/slow-host 9 3x3 1000mbit 200mbit`, encrypted, and calls of 8 MB. It showed in 5 of 25 jobs before
[the changes to padding](padding-fills-memory.md), and in 5 of 49 with some or all of them. One was traced. The job had never filled a port, so the slow node took 35 MB/s for the full rate, of which its own
25 were over 60%. The train then raised both ports' traffic by over a fifth, which counts as proof, though the link gave all its rate up to the train. To ask that the link keep its rate would
hide those that crawl, and may deliver nothing during a train. So that is asked only of one that falls short by more than a whole packet: it is then blamed only if the train brings both ports to 88% of their rate.
`jobs.SlowPorts.a_link_that_yields_to_the_train_round_it_is_not_blamed` replays those rates, and failed before.

**Cost.** A link that is really slow can wait for a later test, 5 s on. In 75 simulated jobs the same 60 links were found, 2 of them that much later. One beside a port under 60% is
found only if it is far slower. A port's test can take six heartbeats, and sends a ping on each link at each. No message changed.
With the second fix a real port is named after about 8 s, from 6, and its test holds it for about a second. Healthy jobs with long round trips took about 4% longer. A pong has two more fields.

A port that is slow only outward still gets its full share back whenever it takes in fast, and is then named again. That is as it was.
