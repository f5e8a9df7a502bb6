# A node that keeps pausing notices silence late

**How it showed.** It had been written down as a limit, and an independent check of the documents asked for a fix or a test. Beside a member that pauses for 2 s in every 2.5 s, a node that is switched off is left out after 12 s, not 3.

**Cause.** A node counts only the time for which it was awake, and at most two heartbeats of each pause. That is what keeps a suspended job or a starved host from evicting anybody. The survey waits on every link that is up, so the slowest clock decides.

**Fix.** None was made. A node could count its shorter pauses, but on a starved host its neighbour has often been stopped with it, for a little longer, and would be evicted.
Counting them only for a link that has lately fallen [was tried](recurring-faults-freeze-the-job.md), and did little.

**Test.** `jobs.SlowVerdicts.a_neighbour_that_keeps_pausing_notices_silence_within_three_timeouts` is expected to fail.

**Since mended.** A pause counts once three heartbeats have been on time after it, and the link is still silent (`membership/own_pauses.hpp`). A starved host seldom gives that.
It takes two such pauses and a silence of one and a half timeouts, since the neighbour may have been stopped with the node and then paused again. The wait fell from 12 s to 7.
