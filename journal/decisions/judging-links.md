# Telling a bad link from a slow node

The parts on speed and loss tell of verdicts, which [measured rates](measuring-links.md) have since replaced.

## The problem

A silent cut waited for the 3 s timeout, which has to outlast a 2 s pause. A link at a tenth of its rate
was never noticed. The host is often out of CPU, and between machines TCP stalls for up to 2 s on all 32
links at once. None of those may cost a map.

## Silence

| option | |
| --- | --- |
| Heartbeats every 50 ms and a short timeout | Four times the idle wake-ups, and it still cannot tell a pause. Not built. |
| Probe by any other way, as in SWIM | Goes round the torus during a stall between machines, and blames all 32 links. Not built. |
| **Watch acknowledgements, and probe round the adjacent squares** | The square crosses the same gap between machines, so a stall looks like a pause. |

The answer that comes round the square says how much has come over the link. A node reads its links
before it answers, so a slow host can delay the verdict but not falsify it. One-way cuts need no case of
their own. Stalls of 0.2, 0.5, 1 and 2 s on 32 links cost 0.05, 0.39, 0.57 and 2.0 s, and no map.

Wrong guess: that a cut on an idle link could wait for the 3 s timeout, since it holds nothing up. The
benchmark charges the time between timesteps to a recovery that is still to come, and three of 20 cuts
cost 1.3 to 1.5 s that way. A node that misses a hello now sends a keepalive, which starts the test.
Two of 20 still end between timesteps, when checking results fills every core, and cost 0.70 and 1.03 s.
[first-timestep.md](first-timestep.md) brought those to 0.46 and 0.36.

## Between machines

One TCP connection that stalls for over 0.4 s looks like a cut from inside. `benchmarks/between-machines`
shows it on four network namespaces of 16 nodes: 32 such stalls made 27 maps.

| option | |
| --- | --- |
| Wait longer on links between machines | Every real cut there would miss the window. |
| Convict, and take the link back at once | Two maps for each stall, and no back-off for a link that flaps. |
| Ask the kernel whether it is retransmitting | It is in a real cut too. |
| **Dial again** | The far kernel answers even if the process is starved, and a cut answers nothing. |

The second connection is already made, so after 250 ms it replaces the first, which ends the stall early.
With that, 30 stalls made no new map. On a network far too slow for the job, the two ends' calls
crossed, and the resets got one link called lossy. Resets during a stall are no longer counted.

An independent check then found a hang. On a path that drops only long packets, every new connection works
for a moment, which restarts the suspicion timeout. With a timeout over 5 s, or with the two ends replacing
in turn, the link was never left out. Replacements by either end now lie further apart than that timeout.

Two more things were wrong at first. Any unacknowledged byte counted as a stall, but a delayed
acknowledgement leaves some, so the connection must still hold the very packet that is stuck. And an
answer that a starved node had sat on could convict a link whose stall had just ended. The proof must now
have left after five dials that nobody answered.

**The maps with no fault had another cause, and I had guessed wrong.** With 32 nodes a machine they came back,
although the far kernel had acknowledged every byte. A TCP link sleeps until most of a long frame has come. After
a read that exactly filled its buffer, it kept that low-water mark, and was deaf until 50 kB more arrived. With
that fixed, the job that had made 3 to 6 maps makes one.

A path that carries under a third of the job's need still makes a few: some connections get nothing for the
whole suspicion timeout, and nor do the squares beside them.

With emulation off on a congested network, the speed test made 14 and 46 maps: it compared two connections that
TCP happened to treat differently. No margin is safe against a thousand links that are tested again and
again, and a detour would cross the same network. So a node that has neighbours both on its own machine
and on others judges the speed only of links that have their own address. A single connection that
stays slow between two such machines is therefore kept.

## Speed

| option | |
| --- | --- |
| The rate of data while the link has a backlog | A shared port, a starved node and a wrong `bandwidth` all look the same. Kept only as the suspicion. |
| The kernel's TCP statistics | Not in the core, so not in the simulator, and nothing for shared memory. |
| **Packet trains over the link, round it, and over it again** | Works alike with emulation on and off, and can test a link that carries no data. |

Under emulation the suspicion comes from the transmitter's busy time, which `status` already showed.
The verdict never does. Links between 60 and 100% of their rate are left in use.

I expected a train to pass a shared port in one piece. It does not: once plans fed four links from one
port, seven healthy links were dropped in two timesteps on the kernel grid. A link is now judged by the
train together with the data that both ports moved meanwhile.

### How soon

Under emulation a link at a tenth of its rate costs 0.7 s. On the 8x8 kernel grid it cost 3.8 s at `6bf189e`,
against an aim of 2. There were two causes. 640 kB wait in the slow link's queue, so each ping took 0.5 s
and each train 0.7. And under `fences` the other stripe goes on, which keeps the port at 0.6 of its rate:
just enough to excuse the train, after which the test rested for a second.

| option | |
| --- | --- |
| Send all three trains at once | Still waits for the backlog twice, with the ping. Not built. |
| The sender's rate of acknowledgements | A starved neighbour acknowledges slowly too. Not built. |
| The receiver times the backlog itself, while marks sent round the link show that it never ran dry | 2.65 s. The first verdict was still excused, at 7.7 MB/s against 0.6 of a train that had shared the same port. |
| **That, excused only if the port moves 0.8 of what it did during the train round; and suspected once data is 100 ms old** | The verdict comes after 0.57 s, and the map after 1.0. |

Three runs on a busy machine cost 1.15, 1.28 and 1.13 s, and five other links and moments 0.04 to 1.61
([raw](../../results/link-faults/kernel-grid.txt)). A slow link that is healed waits up to 5 s for its retest, so
that timestep still runs on the detour: 0.5 to 0.7 s more than the next, against an aim of 0.3.

What is left is not the test's. The survey waits 0.4 s behind the same backlog, and the rest of a `fences`
broadcast is relayed. Ending the link's session at the verdict would save the first, but the other end would
then call the link silent.

`benchmarks/link-faults kernel-innocent` looks for false verdicts. It made no map on a healthy grid, with a dead
node, a cut, 0.5% loss everywhere, or a port at a half or a fifth of its rate, all at a load of 200 or so.
With `bandwidth` ten times too high it found an old fault: over 20 links convicted in 100 s. Every link was
suspected, and the 2.5 MB trains met each other. Now other trains count as load on a port, a node sends
one at a time, their size follows what the port has really moved, and one that times out is no evidence.
The first three timesteps there went from 39, 10 and 7.7 s to 6.9, 5.6 and 5.6, with no map.

## Loss and flapping

Three losses in 5 s put a link on probation. Out of the map it carries five hellos a second, and would
look well for 20 s at 1% loss, so it must pass a train of 512 packets to return.

Those are losses that Gridcast sees. A real link's are hidden by TCP. With the kernel dropping a tenth of one link's
packets (4x4, a busy host), every timestep took 11 to 13 s and the link was never found: between its
timeouts it runs at full speed, so it passes a train. Now six stalls in 5 s count as lossy too. The same job then
took 8.3, 7.6 and from there 6.6 s, as that small grid does with a cut. Loss of 0.5% or 2% on every link made no map.
My first count took in the stalls that the other end reports, and convicted a link for one long stall.

Two limits remain. Such a link passes its retest, and costs about 4 s each time that its back-off ends. And links that
share a machine's network are exempt, so a tenth lost between two machines costs 60 s a timestep
(`20ad715`: 76 s). The summary names that path.

With a back-off of 0.5 s that doubled, a link that was cut and healed every second cost 0.73, 0.47,
0.40 and 0.39 s in four timesteps (simulated). With 2 s, growing fourfold and restarted by any missed
hello, it costs 0.38 s once. But those 2 s made a healed link on the kernel grid miss the sum that followed,
which cost 0.51 s. A link whose first fault lasted 5 s or more is not flapping, and now waits one heartbeat.
The same heal costs 0.03 to 0.15 s, and the flapping link 0.33 once.

When the map would fall apart without links on probation, it used to take them all back. It now takes
only those that it needs, so each one kept has no way round, and nobody asks for it to be dropped again.
