# Older checkpoints are ordered by the run's history

**The problem.** Kept and archived checkpoints were ordered by their stamps. After going back, or after a backup is put
back, the run's present state has a lower stamp than those that it has left. So it was thinned out first, or refused.

**The choice.** A description has a *turn*, and the order is by turn and then by stamp. A checkpoint that is listed takes
the last one's turn, plus one if its stamp is lower. One that the run confirms again is put last in the same way. The
turn stays 0 in a run that only goes forward, and a file leaves a 0 out, so such a run still writes version 1.

| not taken | why |
| --- | --- |
| The stamp of the record that confirmed it | A backup that is put back repeats the attempts' numbers. |
| The time at which it was kept | Clocks differ and jump. |
| A file beside the description | It needs a sync and a checksum of its own. |

Stamps had also kept an old attempt's slow round from coming last. Now a rank looks for a newer claim on its own disk
before it lists a round. One behind a cut cannot see that, but a later attempt's round removes its partial folder.

**Checked** by `tools/check-model archive 2`, in which each round has a lower stamp than the last.
