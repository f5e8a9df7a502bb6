# The testers' excuses for an eviction never lapsed

**How it showed.** An independent check read the testers. A needless eviction passed if its node had ever been struck.

**Cause.** The simulator's tester and `process-faults` counted faults against departures, so one that caused none left an excuse for good. The simulator also excused everybody
once a majority was in doubt. The audit excused a fixed set of nodes for a whole job, which in `chaos` was all of them.

**Fix.** Each keeps its old check, and has another.

- The simulator's tester judges each map by its votes (`tests/faults/excuses.hpp`). A map may leave out a running member only if one of its votes was accepted while that node was out
  of reach, or within 9 s of its return. So a vote that is honoured much later is still excused. Without a sure majority, excuses lapse once all is repaired.
- `process-faults` strikes nothing that may evict a running process. Its excuses are now for deaths alone, and cover no `evicted` or `isolated`. No clock is involved.
- In the audit, an excuse lapses when the node next succeeds on the world, since no member can then hold an older vote (`audit/excuses.py`). Each eviction needs faults since then, or
  in the second before, that together part the node from a majority. In the scenarios that CI plays, no timeout can evict anybody.

**Test.** `Trial.DoesNotExcuseAnEvictionLongAfterAFaultThatCausedNone`, `Trial.NorLongAfterTheMajorityWasInDoubt`, `Trial.ExcusesAnEvictionThatWasVotedOnInTime`,
`Checker.DoesNotLetADeathExcuseALaterEviction`, and a forgery in the audit. A rank of a real `chaos` job was also stopped behind the audit's back, after
the job's faults. Only the new check objected. So it was with a rank
of `process-faults`, once an unused excuse had been added to its history.

The stricter testers found no needless eviction in about 9,000 general and link schedules, 300 of many communicators, 400 of recurring faults, 100 real faults and over 20 of the
audit's jobs. Two of the recurring ones overran their limit on waiting, which is another check. The audit's `one-process-stopped` hung: it stopped a leader for longer than its ranks
waited for one, and they died. Its timing was changed at first. An independent check put that back, and [mended the library](stopped-leader-hangs-local-ranks.md) instead. It found no way for a crowded host to set off the new checks in CI, short of a real eviction.

**Cost.** None. A history's `struck` line may say `by=death`.
