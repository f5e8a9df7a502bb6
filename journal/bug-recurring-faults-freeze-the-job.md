# Faults that recurred froze the job

**How it showed.** Three nodes that stalled in turn, or four links that flapped, gave no outcome, eviction or deadline for as long
as they went on. No tester saw it, since all demanded progress only after the last fault. A new family of schedules demands it
throughout. In 42 of its first 100, a node waited for over 95 of the 100 s.

**Cause.** There were three.

1. A wave waits on every link that is up, and any change of a link starts a new one. A link came back at once, so some link was
   always up and about to fall.
2. Each death of a neighbour started a new wave too, even behind a link that was down.
3. A silent link is blamed only if a nearest way round answers. Links that flapped side by side stayed in the map, and data that
   had to cross two of them was lost on one or the other every time. Only the new schedules found this.

**Fix.** A link that falls again during a recovery is held down until the next map (`membership/hold_down.hpp`), and deaths behind
it start no wave. If a survey stalls without the neighbour, the link comes back at both ends. Only if the neighbour then falls silent
for the whole timeout, or ends, or the link falls three more times, is it given up, and never while a majority is lacking or `evict-silent` is off. A pause of 2 s drops
no link, so it meets none of this. To the agreement a held link is down, which the model allows at any moment.

The first version never gave up a link whose neighbour was well. Up to four nodes whose links all flapped in turn then froze the rest
for over 90 s in 47 of 200 schedules. The family has such nodes since, so its seeds do not mean what they did for the count above.

A link with a way round that loses its hellos for `link-timeout` three times in close succession now falls, so the next map leaves it out.

**Test.** `RecurringFaults.*`, of which those of four links, of nodes whose links all flap and of stalls failed before, and `RecurringSchedules`.
An independent check found that this fix [evicted nodes whose links only flapped](bug-a-node-whose-links-flap-is-evicted.md). It found no eviction in 480 schedules with
up to 32 flapping links and a healthy way to every node, nor in four real jobs with three members that paused for 2 s in every 2.5 s, two of them with eight flapping links.

**Cost.** A hello has a new flag, and `Stalled` lists the nodes that did not answer. A node that keeps stalling may be left out
at a moment when it runs, and so may one whose links are each cut in turn for longer than the timeout, though some link always works. A recovery still lasts for
several periods of the faults, and the next may follow at once, since evicted nodes come back.

Members that pause for 2 s in every 2.5 s stay, as promised, and every message may wait for them. With four such, one collective
took 53 s. Their clocks all but stop too, so they are slow to blame a neighbour. Two that paused beside four that stalled, of
nine nodes, left the other three without an outcome for all 100 s. The family's limit was at first dropped wherever a member pauses. But a node that
stalls must be left out even then, so an independent check put it back. Of the first 750 seeds, 189 have such a member, and 35 of those
exceed it. That is a known issue, which `jobs.FaultsInTurn.*` shows. None of the 40 seeds of `RecurringSchedules` meets it, so that lets no complaint pass.
To count a member's own pauses as its neighbour's silence would mend some, and was not tried: it is what keeps a suspended job whole.

**Still open.** Of the family's first 2,000 seeds, eight have a wait of over 40 s: 91, 560, 561, 924, 1,044, 1,204, 1,468 and 1,484.
In 924 and 1,204 no recovery is under way: several nodes hang on the map by one flapping link each. Routers keep no data for resending, so
what must cross two such links gets through only if both work at once. `jobs.FlappingLinks.*` shows that, and is expected to fail.
The other six were not traced. Those that were looked at have nodes whose links all flap, and maps up to 64 s apart.

Which seeds fail changes with any change to the library, and the rate does not. Later it was 6 of 1,500 with no pausing member, and then 5 of 750 (91, 136, 559, 714
and 728). All eleven were traced, and all have nodes whose links all flap. In four, no recovery was under way, as above. In seven, recoveries of 10 to 30 s followed each other with 4 s or less
between. Each map hangs such a node on one link that flaps. Both kinds seem to need routers that keep data for resending, or the eviction of nodes that can be reached.

The rule of three outages can itself lead there. With the links of two whole rows flapping, the longest wait in a minute was 3.5 s on average
before these fixes and 22 s after, in 20 simulated jobs. It stays, since without it any two links that flap side by side can stop the job.
