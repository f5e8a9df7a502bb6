# A late rank went unnamed

**How it showed.** A rank called after twice the deadline, while a pause held the recovery up. The failure named nobody, and said
that all had called in time. An audit had seen this behind cuts, and its check had been loosened.

**Cause.** Nodes share no clock, so each reports how long ago its ranks called, and the leader allows for the whole length of the
survey. After a long one it could blame nobody.

**Fix.** If all have called, and the survey's length leaves it open whether the last was late, the leader surveys again before it
proposes. To the agreement that is only a higher ballot. The audit's `late_named` no longer excuses a job after a cut or a pause.

**Test.** `LateRank.IsNamedThoughAPauseHoldsTheRecoveryUp`, which failed before.
An independent check reran the first case: the rank was named in all of 16 real jobs.

**Cost.** A report has a new flag. A deadline that is shorter than four surveys may cost up to three more of them. After those the
leader decides all the same, since faults that recur must not keep it from deciding, and may then name nobody.

**What has no fix.** Nodes share no clock, and a message may take any part of its round trip. Say that every round trip between a rank's node and the
others takes over the deadline D. In one run the rank calls on time, messages to it are quick, and its own are slow. In another, all that its node does
happens D later, messages to it take D longer, and its own take D less. Every node sees the same in both, by its own clock (Lundelius and Lynch, 1984).
The first must name nobody, and the second must name the rank. More surveys are more of the same, and to wait for a quick one is to hang.

Where faults hold up the surveys but earlier round trips were quick, offsets between clocks could be kept from those. That assumes that the clocks have
kept step since, and a suspended machine's does not, so it could blame a punctual rank. It was not written.
An independent check found that the argument stands only for round trips of over D. For those between D/4 and D it shows nothing.

**A second fix.** Only the leader judged, and it allowed for the survey of the whole grid. Now every node judges its own subtree as it reports, and allows only for the time that this took.
So a punctual neighbour proves a rank late across one hop. A node remembers such a proof, in case that wave never ends.
`jobs.Communicators.a_late_rank_is_named_though_every_survey_is_slow` failed before. With a deadline of 50 ms, that rank is now named over links of 20 and 30 ms.
It costs one more field in a report.

Over links of 40 ms it is not, and the argument above holds. `a_late_rank_is_named_though_its_own_link_is_slower_than_the_deadline` is expected to fail.
The audit's `mixed-recurring-0` once met this bug among failing links. That did not repeat before this fix, in one real job or 10 simulated ones, so the fix was not seen to mend it.

An independent check of the promises met this in a real job (seed 515002 of `hasty`). The deadline was 1 ms, a rank called 5.6 ms after the first, and nobody was named.
The flight recordings show four surveys, which together took about 46 ms.
