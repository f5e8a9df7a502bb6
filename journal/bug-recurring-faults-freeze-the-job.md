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
for the whole timeout, or ends, is it given up, and never while a majority is lacking or `evict-silent` is off. A pause of 2 s drops
no link, so it meets none of this. To the agreement a held link is down, which the model allows at any moment.

A link with a way round that loses its hellos for `link-timeout` three times in close succession now falls, so the next map leaves it out.

**Test.** `RecurringFaults.*`, of which the first two failed before, and `RecurringSchedules`.

**Cost.** A hello has a new flag, and `Stalled` lists the nodes that did not answer. A node that keeps stalling may be left out
at a moment when it runs. A recovery still lasts for two or three periods of the faults.

Members that pause for 2 s in every 2.5 s stay, as promised, and every message may wait for them. With four such, one collective
took 53 s. Their clocks all but stop too, so they are slow to blame a neighbour. Two that paused beside four that stalled, of
nine nodes, left the other three without an outcome for all 100 s (seed 3,000,000,175).
